# X16: a server that came back after a stand-in sold nothing

Fixed. Its last fix caused [W53](bug-W53-standby-dropped.md).

**How it showed.** A server's host hung, and its seller started a second machine with the key. The first woke, and the second was stopped. The judge still listed the second's address,
so every purchase got 503 while the first said that it was ready. By reading, that lasted until its next renewal, which can be 40 minutes off.

**Found by** the tester of promises, on real processes.

**The cause.** A server posted its offer only when it started, and then on a timer.

**The fix.** It reads its listing every 15 s, and posts its offer again if the judge lists another. One that has been withdrawn is left alone.

**Test.** gateway `a_server_takes_its_listing_back_from_a_stand_in_that_has_gone`.

**What it cost.** Each server makes one more read in 15 s, which is 27 a second for 400 servers. Two live processes with one key now take turns at being listed, and each warns of it.
For up to 15 s a server that is not listed still says that it is ready.

**A tester broke the first fix.** A process that woke after its key had changed model took the listing back within 15 s. The key then had answers pending on both models, and no plain start was allowed.
By reading, a renewal had always done the same, but later. A server now posts nothing over an offer of another model, and logs an error. `a_server_does_not_undo_its_keys_change_of_model` shows it.

A server that was finishing its sales after SIGTERM also listed its closed port over its successor's, so 3 and 14 of 50 purchases failed. It now posts nothing once it is told to stop.
`a_server_that_is_stopping_renews_no_offer` tests the server's part of that.

A second tester found that the stale process posted its offer once the new model's was withdrawn by `--retire`. It now waits for an offer of its own model. It also no longer says that it is ready meanwhile, and must be restarted to sell again.

## The last gaps

A new process first confines its key to its model, which withdraws an offer of another. The old process took that for a plain withdrawal, and its next renewal confined the key to the old model again. So did a renewal that was under way,
and the first offer of a process that had stalled since its own confinement. A server that took its listing back also left the stand-in's standby and speed in place.

An offer now goes only over one of the same model, or over the process's own last word. It names the very next version, so the judge refuses it if anything has come between.
A server that finds another version than its own names its standby again, and declares its speed again as far as its pending answers allow.

**Tests.** adversary `a_renewal_does_not_undo_a_confinement`, which has a retirement too, `nor_does_the_first_offer_of_a_server_that_stalled_as_it_started` and `a_server_takes_back_its_standby_and_its_speed_with_its_listing`;
tollgate `a_server_whose_key_has_retired_elsewhere_says_that_it_is_not_ready`. Each failed without its part.

**Cost.** If a stand-in withdraws the offer, the first server sells nothing until it is started again. Two live processes with one key take turns at naming their standbys too, if both have one.

**A server whose key has changed model or retired sells nothing until it is started again, and that is right.** The judge has the same acts from a stand-in that has gone as from a change that the seller meant.
To sell would leave answers on a model that the key's last process does not defend. The server says so in `/readyz` within 15 s.
