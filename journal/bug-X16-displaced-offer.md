# X16: a server that came back after a stand-in sold nothing

Fixed.

**How it showed.** A server's host hung, and its seller started a second machine with the key. The first woke, and the second was stopped. The judge still listed the second's address,
so every purchase got 503 while the first said that it was ready. By reading, that lasted until its next renewal, which can be 40 minutes off.

**Found by** the tester of promises, on real processes.

**The cause.** A server posted its offer only when it started, and then on a timer.

**The fix.** It reads its listing every 15 s, and posts its offer again if the judge lists another. One that has been withdrawn is left alone until the next renewal, as before.

**Test.** gateway `a_server_takes_its_listing_back_from_a_stand_in_that_has_gone`.

**What it cost.** Each server makes one more read in 15 s, which is 27 a second for 400 servers. Two live processes with one key now take turns at being listed, and each warns of it.
For up to 15 s a server that is not listed still says that it is ready.

**A tester broke the first fix.** A process that woke after its key had changed model took the listing back within 15 s. The key then had answers pending on both models, and no plain start was allowed.
By reading, a renewal had always done the same, but later. A server now posts nothing over an offer of another model, and logs an error. `a_server_does_not_undo_its_keys_change_of_model` shows it.
A renewal that is already under way can still land after such an offer.

A server that was finishing its sales after SIGTERM also listed its closed port over its successor's, so 3 and 14 of 50 purchases failed. It now posts nothing once it is told to stop.
`a_server_that_is_stopping_renews_no_offer` tests the server's part of that. By reading, a server that takes its listing back does not take back its standby or its declared speed.

A second tester found that the stale process posted its offer once the new model's was withdrawn by `--retire`. It now waits for an offer of its own model. It also no longer says that it is ready meanwhile, and must be restarted to sell again. Neither has a test of its own.
