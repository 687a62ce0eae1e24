# W53: an old process dropped the standby that its successor had named

**Fixed.** [X16's last fix](bug-X16-displaced-offer.md) caused it.

**Found by** a tester of the parties, on real processes.

**How it showed.** A seller started a process with `--standby` before it stopped the old one, which had none. The new one said that it was ready, and no standby was named. When the host was then lost, 47 and 53 right answers fell in two runs.

**Cause.** The old process took its listing back, and named its own standby again, which was none. The new one opened its sales after that, and took the judge's standby for its own.

**Fix.** A server goes by the standby that it was started with, and names it again when its sales open. Its look at its listing, every 15 s, now covers the standby too. A running server that has none leaves another process's in place.

**Tests.** adversary `a_server_opens_with_the_standby_that_it_was_started_with`, `a_server_names_its_standby_again_though_its_offer_is_untouched` and `a_server_with_no_standby_takes_its_listing_back_and_leaves_anothers_named`.
Each fails without the fix. In the tester's scenario the standby then stayed named, and no right answer fell.

**Cost.** A stand-in's standby stays named after it has gone, if the first server has none, until that is started again. No format or protocol changed.
