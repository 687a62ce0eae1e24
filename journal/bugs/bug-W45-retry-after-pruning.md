# W45: the retry of an audited purchase got 422 once an answer's tokens were pruned

Both cases are fixed.

**Found by** a review of the buyer's path, as a lead. Tests against five real replicas bore out two cases.

## An answer that had been given up

**How it showed.** An audited purchase gave up its first answer, which had been refunded, and was to buy another. Once the first one's tokens were pruned, a retry got 422, and never looked at the second, which may be paid for.

**The cause.** A retry follows the same chain of answers. It took any answer with no tokens for the end of the purchase.

**The fix** (`buyer::audit`). It reads that answer's status, which stays for good, and goes on past one that was overturned or cost nothing.

**Test.** gateway `a_retry_goes_on_past_an_answer_that_was_given_up_though_its_tokens_are_gone` has one answer of each kind, and fails without the fix.

**Cost.** Two more reads in such a retry. No format or protocol changed.

## An audit that outlasts the retention

**How it showed.** An audit passed after its answer's window and retention had both run out. A client that was between two tries, after a 504, paid and got 422.
By default the window is seven days, so this needed an audit that was open for longer than that.

**The cause.** The judge kept an answer's tokens for `--retention` after its window, and beyond that only while it was pending. So the act that settled it dropped them.
A long game did the same, and so did an audit that was given up. An answer that was settled just before its retention ran out kept its tokens only for the rest of it.

**The fix** (`rules/src/answers/retention.rs`). The retention counts from the window's close or from the settlement, whichever is later.
An answer is marked as late if a game or an audit keeps it pending past its window. The pruning cursor spares a late answer's tokens, as it does a pending one's.
Its settlement puts it in a queue, from which ticks prune at most 32 each. The queue's rows are in the store, so snapshots, backups and mirrors have them, and memory holds only two numbers.

| Considered | Why not |
|---|---|
| Keep the tokens in the gateway | The retry may go to one that never had them |
| Stop the cursor at a late answer | One audit that waits for weeks would keep every later answer's tokens |
| Call an answer late if it is paid after its window | Every audited answer is paid a tick later, so all their tokens would be copied |
| Call it late if the payment cursor finds it pending | That cursor can lag, and an answer that is settled meanwhile would lose that much of its retention |
| A queue in memory | Whoever can keep answers pending could make it grow |

**Tests.** gateway `a_retry_gets_an_answer_whose_audit_has_outlasted_the_retention` fails without the fix. So do five tests in rules `retention`: a late pass, an audit that is given up,
a long game with either verdict, a payment cursor that lags, and the queue's order. The first four restart the rules twice. Three more show that no row is left over, and that an audit which passes in time spares nothing.

Two older tests asserted that the tokens go with the settlement. `tokens_are_pruned_after_the_retention_but_never_under_a_game` now wants them until the retention's last millisecond, and no longer.
`bedlam` now waits one retention before it looks for spared rows. It also wants every answer's tokens for the retention after it was last seen to be pending. Both fail without the fix.

**Cost.**

- `rules::FORMAT` went from 34 to 35, so older data directories, backups and evidence are refused. No message changed.
- An answer's row has one more byte.
- A late answer has a row of 25 bytes in the queue. Its tokens are copied once, which before happened only if it outlasted the retention too.
  Both rows are deleted singly, and [the store may be slow to free such rows](../decisions/backlog.md#pruned-tokens-never-left-the-disk). That was not measured.
- A tick reads one more row while the queue is not empty.
- A page of all transcripts still leaves out a settled answer that is behind the cursor. Its tokens are given to a query that names it, as a buyer's does.

## A tester's attack

**Held,** in one run on real processes. 44 audits passed late, 40 of them after the retention. Their tokens were served at no more cost after the pass, after a replica was wiped, after all five restarted, and after a backup and a restore.
They went after 44 to 46 s of a retention of 45 s. `operator hashes` passed at five points. Three mirrors found no deviation, of which one was restarted and one began from a snapshot.

A long game, and an audit that is given up, were only read.
