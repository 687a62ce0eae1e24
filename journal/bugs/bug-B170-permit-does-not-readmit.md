# B170: a permit did not admit a watcher that had been removed

**Found by** an independent test of the operator's tools, in a run with random faults. It needs none, and `630d404a` has it.

**How it showed.** After `permit KEY`, `admit KEY --remove` and `permit KEY`, the last said that the key may read every answer. The watcher stayed shut out, and five lies of five became final.

**Cause.** A removal leaves the permit granted. The client sent nothing for a permit that was granted already, though only that transaction admits.

**Fix.** It sends one also while the key's removal stands. It compares with the removal that it first read, so that a retry cannot undo a later one.

**Test.** The end of `a_model_whose_auditor_is_barred_raises_the_alert_and_its_answers_wait_or_are_marked`.
