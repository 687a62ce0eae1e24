# L15: a stalled restore erased a later one, and the judge served an empty ledger

**How it showed.** A restore stalled on its file. A second one into the same directory was confirmed. The first then failed, and the state was gone.
All five replicas started, `wait` and `hashes` passed, and a balance of 5,000 was 0.

**Found by** a tester of the operator's tools.

**Cause.** The second restore removed the folders whose locks the first held, and made them anew. The first then removed its staged rows by their path, which now led to the second's.
The log still said that the disk was a restored one, and nothing asked whether it had any state.

**Fix.**

- A restore locks the data directory itself, before it removes anything. A second one is refused.
- A restore works in a folder with a random name, and moves the result into place only if the directory is still the one that it locked. So an operator who moves the busy directory aside, and tries again, is safe too.
- A replica stops on a restored disk that has neither a state nor a log, and says to restore again.

**Tests.** In judge, `a_restore_that_has_stalled_never_harms_a_later_one`. With real processes, `a_restored_disk_whose_state_is_gone_does_not_pass_for_an_empty_judge`.

**Cost.** A restore that has stalled must be ended, or its directory moved aside, before another can run there.
