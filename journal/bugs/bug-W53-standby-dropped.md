# W53: an old process dropped the standby that its successor had named

**Fixed,** at the cost of a harmless case that is open. [X16's last fix](bug-X16-displaced-offer.md) caused it.

**Found by** a tester of the parties, on real processes.

**How it showed.** A seller started a process with `--standby` before it stopped the old one, which had none. The new one said that it was ready, and no standby was named. When the host was then lost, 47 and 53 right answers fell in two runs.

**Cause.** The old process took its listing back, and named its own standby again, which was none. The new one opened its sales after that, and took the judge's standby for its own.

**Fix.** A server goes by the standby that it was started with, and names it again when its sales open. Its look at its listing, every 15 s, now covers the standby too. A running server that has none leaves another process's in place.

**Tests.** adversary `a_server_opens_with_the_standby_that_it_was_started_with`, `a_server_names_its_standby_again_though_its_offer_is_untouched` and `a_server_with_no_standby_takes_its_listing_back_and_leaves_anothers_named`.
Each fails without the fix. In the tester's scenario the standby then stayed named, and no right answer fell.

**Cost.** A stand-in's standby stays named after it has gone, if the first server has none, until that is started again. No format or protocol changed.

## A tester's attack

The first case held. But a standby that a new process has dropped comes back if the old one, which has it, lives for 15 s more. It then stays named until the next start, though the guide says that a drop holds at once. No verdict or credit is affected.

A server cannot tell that old process from a successor that has just added the standby, since the judge has the same acts from both. To drop it again would bring this bug back for up to 15 s, and that costs right answers. So it stays named.
`a_standby_that_a_server_has_dropped_stays_dropped` is expected to fail.

[Numbered processes](../decisions/process-numbers.md) have since closed this.
