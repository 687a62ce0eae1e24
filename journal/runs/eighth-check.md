# The eighth check

Audits, mirrors, the archive and pruning, checked from outside by someone who wrote none of the system. The promises were taken from the documents.
The client, recorder and checker were new, in Python, and used only HTTP and the command line. All figures are *measured*, on release builds, on a shared 32-core machine with a load average of 40 to 190.

**In nine runs, with 92,060 answers and 879 faults, nothing acknowledged was lost, no verdict was wrong, and no mirror raised an alarm. Two small things were broken, and are fixed.**

## The runs

Each was `tollgate up` with `tiny`, three honest servers, three watchers, and five cheaters with a lie and a play each. A second mirror followed the first, and each had an explorer.
A quarter of the answers were drawn, the response window was 3 s, and the allowance 60 s. Buyers retried under an `Idempotency-Key`; 30% streamed, 35% ordered an audit, and a tenth hung up at first.
Every request was computed again with `tollgate run`. The operator pruned every 20 s.

For 150 to 170 s, faults struck all roles at once. Each was killed, paused or stopped, and all but the gateway and the first mirror were also wiped or given an old disk.
All five replicas were killed together, also with two disks emptied or put back. All watchers were down together for 24 s.

| Run | Purchases a second | Window | What else | Answers | In the repeat | In the last repeat |
|---|--:|--:|---|--:|--:|--:|
| 1 | 50 | 20 s | Watchers check everything | 7,852 | 7,859 | 7,870 |
| 2 | 50 | 10 s | Watchers do only audits | 7,566 | Not run | Not run |
| 3 | 100 | 64 s | All watchers read a mirror, and some get SIGTERM | 15,062 | 14,997 | 15,073 |
| 4 | 120 | 10 s | Only audits. Replicas keep 1 MiB of log and both mirrors are wiped, so they take snapshots | 15,697 | 17,681 | 17,979 |
| 5 | 15 | 10 s | Only audits. All auditors are down for 125 s, and an audit waits 15 s for a seat | 2,687 | 2,659 | 2,654 |

Runs 1 to 3 were at `9c48508`, and 4 and 5 at `f5a66b9`. The repeat used the same seeds, at `fca4509` with the first fixes from the attacks on audits and mirrors. **Every check passed in the repeat.**

The last repeat was at `00a63d8`, with steering, the new tokenizers and the rest of those fixes. Someone else, who also wrote none of the system, ran it once with the same client, checker and seeds, at a load average of about 70.
**Every check passed again, with 43,576 answers and 398 faults.** It is not in the totals above or below. In its run 1, 28 undrawn lies stood, all sold while every watcher was down for longer than the window.

## What was checked

| Promise | Result |
|---|---|
| Every receipt is still the judge's. Status, a pass and a refund never go back, at any replica or the gateway | Held |
| An answer is final only after its window, with no game and no audit open. It is pending after its window only for those | Held |
| An honest server's answers all become final. An honest watcher loses no game and no seat within its allowance | Held. In run 5 all three seats were lost, as documented, and taken again |
| An audited purchase delivers the right root, tokens and text | Held in 28,594 responses |
| A lie that is drawn, or whose audit is ordered, falls while there is a seat | Held for 9,073. In run 5 others became final, marked unaudited, and never before the wait |
| The share drawn is the operator's | 22.8 to 25.9% of lies and 23.1 to 25.3% of right answers |
| A request pays once, for the answer that it got. A failed answer is refunded | Held |
| The user's and every server's credits are what the answers imply, to the credit. Watchers have at least their passes' pay | Held, but see the first fault below |
| Mirrors raise no alarm, and catch up | Held |
| Explorers have every answer, verdict, audit and account as the judge does, and keep the games that it has pruned | Held, but for the same fault |

Twelve doctored records, such as a lost claim, a wrong token and one credit too many, each failed the check that they should.
The mirror's and the watcher's guides were followed by hand, and worked.

## What broke

- **The archive kept an answer's first collateral.** A drawn audit's pass is paid out of the collateral, but the row's was never written again. So it depended on when the mirror first flushed.
  Two explorers showed different losses for one answer, and the ledger was out by 1 credit in run 1 and 5 in run 3. The judge was right. Fixed, with archive `it_follows_the_collateral`.
- **`tollgate up` had no `--cheater-play`**, which outside scripts rely on. Added, with tollgate `cheaters_that_up_tells`.

## The checker's own mistakes

- In runs 1 to 3 the script failed while it emptied the second mirror's directory, because a reading explorer had made `archive.sqlite-wal` again. That mirror stayed down until it was started by hand, and then caught up.
  The checks that read it meanwhile failed, as did the first mirror's lag, whose reading waited behind it. Runs 4 and 5 were stopped for the same reason, unchecked, and started anew.
- The ledger check at first lacked the [reward for a contradiction](../decisions/refunds.md) that goes to the user. It now counts that exactly.

## Not covered

Partitions, power cuts, real models, floods and the 1 ms. Lying replicas and mirrors, dishonest auditors, and false challengers. Signatures were not checked. No purchase was steered, or asked for log-probabilities.
The judge does not publish its burns over HTTP, so the total of credits was only bounded: between half and all of the lost collateral was gone.
Nothing checked that an undrawn lie falls. In the repeat of run 1, 33 stood: all were sold in an outage of the watchers that was longer than the window.
