# T12: two tests of the gateway lost races on a busy machine

Fixed. In each the test was wrong, and the system right.

**Found by** a run of the whole suite at a load of over 100. It left no detail, so each cause was found by making the failure again.

| Test | The cause | The replacement |
|---|---|---|
| `an_error_names_the_order_that_stands` | The gateway reads the offers every 2 s, and shuns a server that has been overturned. If it read them between the lie and the next order, that order was never made | The request names the server, which is then not shunned. It asserts what it did |
| `another_answers_pass_under_the_same_number` | It took its challenge's `Repeated` for a failure. A client sends an act again if the outcome is late | `act_once` accepts `Repeated`, but only if the client has sent more than one batch meanwhile |
| The same | Its restore began with a stranger's challenge, of which the feed of audits says nothing. A buyer that had already read the answer was never woken. A real restore brings a gap in the feed | The auditor makes the challenge, once its audit is owed |

| Cause | The fault | Old | New | A bug that the new one still catches |
|---|---|---|---|---|
| The first | The process is stopped for up to 0.5 or 0.7 s (0.6 for the new) after every 0.01 to 0.1 s | 13 of 62 failed. Traces showed one order | 0 of 58 | [X23](bug-X23-error-names-the-lie.md) |
| The second | The same, for up to 0.3 s | 1 of 25 failed | 0 of 79 | [W52](bug-W52-another-answers-pass.md) |
| The third | The challenge is made 2 s late | `AuditOverdue` after 120 s | It passes | The same |

Other tests of the gateway, of the market and of the parties also unwrapped the outcome of a challenge, a move or an amendment. They too use `act_once`.

**What is left.** Of eight runs with both new tests on two cores, stopped for five sixths of the time at a load of 260, one failed with `JudgeAway`, as in [T9](bug-T9-gateway-tests-on-a-starved-machine.md).

A reviewer read the replacements. Each asserts what it did, and `act_once` excuses only `Repeated`, and only after a second batch.

## An upgrade's probe of a lock

upgrade `a_directory_that_is_in_use_or_of_the_other_role_is_refused` got another refusal than it expects, once in four runs on a busy machine. It does not print which, so the cause is by reading.
An upgrade locks the old log's lock file to see that nobody has it, and closed it without unlocking. A child that another test was starting could keep that lock for a moment, and the log's reader does not wait. It now unlocks first.
