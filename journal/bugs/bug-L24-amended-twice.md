# L24: a paused `operator audits` amended twice, and undid a later command

**Fixed.**

**Found by** a tester of the operator's tools.

**How it showed.** `audits --share 0` was paused just after its act had taken effect. `audits --share 0.5` was confirmed. The first then went on, and the share was 0 again: 8 of 24 pauses.

**Cause.** It read the terms and amended them until they were as it wanted, even after its own act had been taken. `permit` had the same loop, so a slow grant could undo a `--deny`.
[L13](bug-L13-overlapping-amounts.md) had passed both over.

**Fix.** Both use `Party::revise`, which stops once its act is taken. After `Repeated` it sends a new act only if the first cannot have taken effect: it was sent once, or its version now stands with other contents.
Otherwise the command fails, and says that another has changed the same thing.

**Test.** client `a_revision_is_sent_anew_only_if_it_cannot_have_taken_effect` fails without the fix. The tester's script now undoes nothing, in 12 pauses.

**Cost.** A command can fail if its act was sent twice while other commands changed the same thing.

**A tester's attack** undid nothing in 38 pauses, 27 of them with all five replicas restarted meanwhile. `permit` was not run.
