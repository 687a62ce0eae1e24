# B239: a second gateway copied the books of a running one

The rule stands. [Leases in the books](../decisions/one-store.md) have replaced the marks.

**Found by** an independent test of the fix for [B182](bug-B180-to-B188-books-and-closed-streams.md), which caused it.

**How it showed.** A gateway ran with no `--data`. A second one, with a new `--data`, started with the first one's spending and answers.

**Cause.** Every new `--data` began as a copy of the default log, whoever had written that.

**Fix.** Each gateway leaves a mark beside its log and its spare. The mark is named after its address, and locked while it runs. No copy is made if some mark is locked and none has the new gateway's address.

| Option | Result |
|---|---|
| Copy no log that is open | Reasoned. B182 would return for a gateway whose predecessor is draining, and for one of several that share a log |
| Copy only a log that this address has used | Reasoned. B182 would return for a gateway that gets a new address too |
| **Copy unless both speak against it** | Built |

**Cost.** One empty file for each address. Two cases cannot be told from their opposites. A second gateway that first starts while the other is stopped still gets a copy, which can only lower what a key may spend. A successor at a new address that starts beside its running predecessor gets none.

**Tests.** `a_log_is_anothers_only_while_that_one_runs_and_only_to_a_gateway_that_has_never_used_it`, and on real processes `a_new_data_directory_gets_the_default_books_only_for_the_gateway_that_kept_them`.
