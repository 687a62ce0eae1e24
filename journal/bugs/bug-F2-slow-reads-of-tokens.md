# F2, Q24: log time ran on while the judge was slow to hand out tokens

Fixed for moves and audits. A seat's report has [only half of the fix](#what-is-left).

**Found by** an independent test of `36a35853`.

## How it showed

Each replica's disk did 100 reads of tokens a second. A server with no fault lost up to 1,708 of 8,000 right answers, while log time kept 0.99 of its pace. On the same disks lies became final beside a challenger and beside a seat, and an auditor lost its bond.

## Cause

A party gets an old answer's tokens only from the judge. No move's deadline counted that, an audit's counted 4 µs a token and no seek, and no reason to pause watched the disk. A page's answers were read one by one, on one thread.

## The fix

- **The rate.** A bonded party is read 40 answers a tick, or a token in 2 µs if that is slower (`GameParams::read_time`).
- **The deadline** of every move and audit counts twice that, in place of its delivery if it is longer. The other half is for the party's lists and checks. A watcher's checks keep to one query while its moves have all theirs under way.
- **The clock.** A replica keeps a debt for each party's reads, beside those that a follower keeps for batches (`clock_driver/follower_lag.rs`). The leader counts itself as one more laggard. So one or two slow disks slow log time to a tenth at most, a disk that reads nothing is not waited for, and three are waited for without limit. A read pays for its own answers, so more reads hold the clock no longer.
- A page is read in parts of eight answers, four at once.

[The decision](../decisions/reads-in-deadlines.md) has the options, and every other wait between a party and its move.

## Disks under 50 reads a second

An independent test broke the first fix. With all five disks at 10 reads a second, 800 of 1,000 right answers fell, and at 40 the first of 3,000 did. The clock waited without limit only while three replicas owed reads at once. But a client asks one replica, adds others one at a time, and withdraws from them when a page comes. My wrong guess was that its copies would keep three in arrears.

A replica now remembers for a minute that a read waited there for a second longer than it paid for, and says so in its probes. While any replica owes reads, those count as behind too. So it still takes three replicas' word to hold the clock without limit.

The test's script now passes at 10 reads a second: all 1,000 answers were defended, in 145 s of real time and 7.1 s of log time. It was not run again at 40. The judge's `log_time_waits_without_limit_for_a_read_that_two_other_replicas_would_keep_waiting_too` covers the rule.

The clock now all but stops on such disks, so the simulator's check of its pace failed in three `comebacks` runs. That check already excused every other slow disk, and now excuses this one. So it does not bound how far slow reads hold the clock.

## A turn was credited with more than it served

A review guessed this, and it was so. The clock takes each turn of a line for 100 ms of moves. A turn ended after 0.5 ms, and on a thread that lost the processor it read 16,384 bytes, where 81,920 are guaranteed. A turn now moves 100 KiB each way however long that takes. wire `a_turn_of_a_starved_thread_still_reads` failed before. Only the reading is tested.

## Q24

One right answer of 480 once fell in a starved `flood`. Five later runs did not repeat it, and it was not run again here. F1, F2 and the short turns are three ways in which it could have fallen, so it stays untraced. The check `allowance` would now show a party on its way to such a loss.

## Tests

The independent test's script passes. In the simulator's `comebacks` each disk reads a tenth of the guaranteed rate. All four such cases pass, and each failed when a switch kept reads from the clock:

| Seed | Party | Spent when the check stopped it | Away |
|---|---|--:|--:|
| 1 | A server | 4,506 ms | 0 |
| 4 | A challenger | 7,034 ms | 2,604 ms |
| 5 | An auditor | 16,089 ms | 11,680 ms |
| 6 | A seat | 15,782 ms | 11,566 ms |

The planted bug `clock-ignores-slow-reads` makes the same change, and was only checked to apply. The judge's `token_reads` tests hold the pace at a follower and at the leader, and beside a disk that reads nothing. The rules' `deadlines` have the fetch as an exact term.

## What it costs

- **A staller's bound.** By `tollgate quote`, the last of 8,000 stalled verdicts at 7B comes after 53,613 s, where it came after 53,557. Through a standby it is 100,026 s for 99,915. With a model so small that computing takes no time, a round of short moves takes up to twice as long: 2 ms a move for 1.
- **The clock.** On disks that do under 1,000 reads a second, one stake can slow it in proportion. With a disk that takes 1 ms over eight answers, a key that kept 64 pages waiting left it over 0.95 of its pace, on a paused clock.
- Fees are as they were, so a demand on a long answer buys up to 4 µs a token more delay than it pays for.
- An honest storm was not timed, since the machine was too busy.

## What is left

A seat's report is due a window and an allowance after the first answer that it has not covered, however many follow. Log time now waits for its reads, so a backlog costs it a millisecond of allowance an answer, whatever the disks do. That is within two default windows up to 20,000 answers. `a_reports_deadline_counts_the_fetch_of_the_answers_that_it_must_cover` is expected to fail.

It was designed and not built. Claims come in real time, and can outrun any rate that the judge could guarantee each seat. If the deadline counted all their fetches, a dead seat would hold up finality for a time that grows without bound. A capped sum needs a new field in each seat's row.
