# The parties' side of audits

Current.

The judge's side is in [audits](audits.md). This is what a pass opens, how a watcher makes its audits, and what a buyer gets.

## What a pass opens

A pass shows the two children of the claim's cache root. Keys and values follow from the claimed tokens alone, so they proved a prefill and no more.
Each sampling node now writes a `Sample` into its position's row: its draw, its softmax sum and its token.

**Those three were not enough.** The draw follows from the seed, and the token is in the claim. At temperature 0 there is no softmax, and near 0 its sum is that of one token,
whatever the logits are. An auditor can also try guesses against the claimed root, offline. So the sample holds the sum of the squares of all logits too. It costs one pass over them,
and changes with the last bit of any. A plain sum was rejected without a trial: it is nearly linear in the last layer's input, so one dot product and a few hundred guesses would find it.

| Where the sample could go | |
|---|---|
| The header | The judge must see all of the header, so nothing in it is secret |
| After the keys and values, where there is room | A 7B row has none. Every backend would have to store and hash samples, and a kept prefix would carry one run's samples into another |
| **A second half of each row** | Backends keep and hash the first half as before. The run owns the samples, and the engine joins the two roots. The cache's tree is one level deeper |

**What two orders share.** With the same prompt they share keys and values, and so the prefill, as any kept prefix does. With another seed, or another split between
prompt and output, the children differ. But at temperature 0 another seed changes only the draws, so whoever kept the first run's sums has the second's children without
a replay. Two orders with the very same task have the same children, and a pass makes them public. In both cases somebody has replayed that run. A lazy auditor that copied such a pass
would not notice a false output beside a true cache root. An honest one compares the whole root.

## An audit is a move

It could have been a check with a higher priority. But a check has no deadline, no order and no recovery, and a move has all three. So the challenger's docket owes it
(`player::docket::prosecution::audits`), the scheduler takes it by its sequence number, and `duties` brings it back after a restart. Checks keep half of the workers against games,
but none against audits.

A watcher's check of an answer begins with the claim, a tick before the draw. Two replays would then share the cores. So an audit that finds a check in mid-batch waits for that batch and goes
on from it, and a check that comes later is skipped. The wait for the draw is thereby hidden behind the replay.

A watcher takes its seat by itself and leaves it when it is stopped, since a seat that is absent loses its bond and holds buyers up. The price is that a restart may find the ration full.

## What became of the triage

A watcher that was behind gave a third of its work to a secret lot, so that no place in a flood was safe ([watching](watching.md)). The draw does that better, since a flood cannot
lower its share. The lot is deleted, with the shortlist that every claim went through. Suspects stay, because no audit follows a catch up. With a share of 0, the end of a flood is now a safe place for
a server that has not been caught. `surge-faults`, which has no audits, still kept every promise in one run, but its watchers kept up.

## An audited purchase

A challenged answer has used up its nonce. The next nonce is a keyed hash of the last, so a retry with the same idempotency key walks the same chain and pays for nothing twice. The gateway
follows the feed of audits only while a purchase waits. Polling would have cost about 25 reads a purchase, and added a tenth to its time (calculated).

## Measured

All on a 32-core Xeon that was busy, with `bench/audits.py`. Times are medians of 30 pairs, and of 8 in the first row.

| Build | Load average | Plain, ms | Audited, ms | Ratio |
|---|--:|--:|--:|--:|
| First, with debug assertions | 67 | 631 | 1,114 | 1.77 |
| First | 43 | 177 | 292 | 1.65 |
| First, at a raised priority | 41 | 223 | 336 | 1.50 |
| The draw wakes the feed, at a raised priority | 128, 102 | 440, 484 | 686, 670 | 1.56, 1.38 |
| The same | 48, 37 | 196, 192 | 284, 265 | 1.45, 1.38 |
| The same, at the usual priority | 47, 41 | 253, 170 | 350, 236 | 1.39, 1.39 |

I first blamed the machine. But an audit of `tiny`, whose replay is next to nothing, took 19 to 468 ms, with a median of 61, against 7 for a plain purchase. The judge woke a feed of games only for games, so an auditor heard of its draw with the
next heartbeat. It now takes 15 to 36 ms. What is left with smollm2 is the replay: 300 positions take 60 ms on eight threads, so the ratio cannot go far below 1.35. The goal has little margin, and a faster decode would use it up.

- **Cheaters.** The first run was worthless: its cheaters had a thousandth of the stake, and sold one lie. With twice the honest stake they sold 858, and all 1,000 purchases were right.
- **The flood.** The first run was only 14.5 times the watcher's pace: 5.25% were drawn, all 23 drawn lies of 400 fell, and the cheater lost 567,719. The second was 32 times: 4.82%, 28 of 28, and 745,459 lost.
  Its drawn lies fell after a median of 37 s, since 5% of that flood is more than the watcher can replay, and they waited their turn. The other 572 lies became final. The cheater's loss is after what it earned from them, and from its part of the flood.
- **Pay.** 6,989 credits for 4.06 s of CPU. A pass pays a tenth of a credit for each millisecond at the floor speed, and the operator's rate is one credit. So a thread must be ten floors fast to gain. This one, with AVX-512, was about 17.
  A slower processor loses at these terms, if each of its threads is charged as a whole machine.

## A check that was wrong

`audited-faults` failed its first run: two wrong answers had passed their audits. Both were `output` lies, in which the server claims the right tokens and delivers others. The claim was right, and the user had it overturned by contradiction.
`drawn-falls` now allows a pass in just that case, and a doctored history holds it to both conditions. The next two runs, one with `--shipped`, kept every promise.
