# X5: the documents disagreed with each other, and with the code

Fixed. A reading of all the documents at `b373414` found twenty-five such places. Each has now been held against the present code and texts, by reading unless a test is named.
Where the code could keep a promise, the promise stands. Four rows led to [new bugs](#new-bugs). The README's known issues say which of the other bugs are still open.

**Found by** the first survey's reading of the project's own records.

Numbers after # are those of [promises.md](../../testing/promises.md). *A limit* is one of [those that no design can remove](../../testing/attacks.md#limits-that-no-design-can-remove), where its argument is.

| | What disagreed | Outcome | Why, or how |
|---|---|---|---|
| e1 | #23: nobody stops log time. But 512 stakes did, and so might a flood of connections | Cured by [C3](bug-C3-crowd-stops-the-clock.md); the rest is a limit | Stakes now only slow it. A stranger who fills the link cuts parties off, and #22 then needs the clock to wait |
| e2 | "Do not rely on number 23", beside the README's better figures | Stale, removed | It reported a run from before [the queues were redesigned](../decisions/overload.md) |
| e3 | #63: no number of connections keeps a party out. #97: the excess waits | Bounded by C3; #63 corrected | It was never true of any design, since memory is finite |
| e4 | 1 ms "whatever the model and the lengths", but not among very many challengers, nor with the disk, and a signature covers 32 KiB | Cured by [X1](bug-X1-list-of-pages.md); the disk is a limit | A batch is many acts. Its signature is metered as a check, and the README now gives its size. Decoding a batch and saving rows check nothing, and are not metered |
| e5 | A fault never costs a right answer. But a long absence does, as do starvation and repeated crashes | The promise stands | [W25](bug-W25-away-past-the-allowance.md), [W17](bug-W17-wrong-machine.md) and [W13](bug-W13-two-keys.md) |
| e6 | The guides: a party that is up never loses | Corrected | It must also compute correctly and keep its declared speed, in any design. Work that a buyer chooses is [W9](bug-W9-chosen-work.md) |
| e7 | #18 and "the least stake is enough", against decoys and the cost of a 7B game | Decoys cured by [W14](bug-W14-silent-decoys.md); #18 and the guide corrected | No design with bonds lets a watcher play for nothing. The guide meant enough to stay bonded |
| e8 | #17a: a standby saves every right answer | Cured by [W7](bug-W7-standby-away.md) | The standby has its half allowance, whatever its server has spent |
| e9 | #20 and #123, against the cut of a seat's deadlines at a week | Cured by [W10](bug-W10-swamped-seat.md) | The cut is gone |
| e10 | #127: an audited purchase is paid for once | The answer by [W21](bug-W21-false-auditor.md); the audit is **W27** | The code could keep it |
| e11 | No flood can bury an audit. A buyer gets an answer only after its pass | **W26**; the second corrected | A stream's tokens cannot both be streamed and wait for a replay of all of them |
| e12 | #43: delay is paid for | **X8**; the rest is a limit | A seat could be made to pay. Moving late, and an accomplice's fees, look like an honest party's. An operator who sets fees to zero is trusted with the terms |
| e13 | #183: steering is in the price. But a steered token costs no more | #183 made exact | Both were true: its bytes are priced, and its work is in the deadlines. That is what its test has always pinned. The declared speed is W9 |
| e14 | "All of these are in the signed order", under a table with `logprobs` and `stop` | Corrected | It was stale for log-probabilities, which #185 marks as unchecked. A verdict is about tokens, so no order can hold a stop string that is text |
| e15 | A wrong verdict leaves evidence, but not in skipped entries or one side of a fork | A limit; the README corrected | No mirror can prove what it never got. Open disputes could keep a late mirror from starting again: that was **C13** |
| e16 | #153: no fault of an honest judge raises an alarm. But three lost disks gave a fork | Cured by [L3](bug-L3-advice-that-loses-data.md); #153 corrected | The judge now waits. If the operator then gives entries up, a mirror must say so (#150) |
| e17 | #7: a replaced replica is shut out. A stolen key only forges receipts | Cured by [L1](bug-L1-same-name.md), and [C2](bug-C2-stolen-key.md) in part | security.md has what a key can still do |
| e18 | #5: a replica catches up before it votes. It also votes while under three peers are open | #5 and the README corrected | The README named one case of that, a power cut. In all of them nobody could be elected otherwise, so there would be no leader to catch up from. The model in `judge::rejoin` holds such votes to be safe |
| e19 | #37: no entry's work grows with the games. But a check scanned a list of pages | Cured by X1 | The list of chapters still grows, at least 128 times as slowly. #36 says how far that is tested |
| e20 | A defence outlives its sales, and no input gives a panic | Cured by [C11](bug-C11-panic-in-a-sale.md) and [C10](bug-C10-hostile-model-files.md) | |
| e21 | #32 was checked by a check that could not fail | Cured by [T5](bug-T5-checks-that-cannot-fail.md); a sentence corrected | "That rule has since been removed" meant the refusal, and now says so |
| e22 | #82 and #85 gave other runs than had been made | Stale, corrected | 140 million answers are still arithmetic, under "What nothing checks" |
| e23 | The brief's "days of runs" were never tried | A test added | rules `answers_of_a_week_ago_can_be_replayed_defended_and_overturned`, which passed at once. No real process has run for days. #86 and #87 are still unchecked, and say so |
| e24 | `--share 0` "earns more than it costs", but not on a slow processor | Corrected | No price pays every processor. It was one machine's measurement |
| e25 | [bugs](bugs.md) named six tests that had gone | Stale, corrected | One came back with [W15](bug-W15-skipped-lies.md), two had been replaced, and three went with the code that they tested. The ignored one is named as such |

**Test.** tollgate `every_test_that_the_list_of_bugs_names_exists` was expected to fail, and now passes.

## New bugs

[W26](bug-W26-buried-audits.md), [W27](bug-W27-two-audits.md), [X8](bug-X8-cheap-delay.md) and [C13](bug-C13-snapshot-put-off.md).
[W28](bug-W28-only-followers.md) came from reading the journal's lists of what is left.

## What else was stale

- The budgets of a party do heed `MemoryMax=`, since [C6](bug-C6-parties-memory.md).
- A process with several challengers no longer has one queue for them all, since W13.
- A crowd no longer holds log time for as long as it stays, since C3.

## Wrong text that breaks no promise

No verdict sees these, and they have no id. Attention scores [can wrap unnoticed](../decisions/refusing-models.md#what-this-does-not-catch).
Qwen's tokenizer differs from its owner's on 104 code points, seven templates render otherwise than in `transformers`, and [a control token that is spelt out](../decisions/tokenizers.md#what-is-left) becomes that token.
The last has since been fixed, as [W31](bug-W31-spelt-out-control-tokens.md), which also says why the others stay.
