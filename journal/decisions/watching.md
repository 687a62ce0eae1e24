# What a watcher checks when it cannot check everything

Current.

## The problem

The [fourth check](../runs/fourth-check.md#watchers-that-are-outrun) found that `surge-faults` let 13 to 60 of 360 wrong answers become final. A watcher went in log order, and
stopped reading when its queue was full. So a cheater could send a flood of right answers and put its lies at the end.

No order cures this. The judge takes a claim for less than it costs to replay, and always will. An order can only see to it that no lie is *safe*. That is worth a
lot, because a lie that is found costs over 100 times what one that is missed gains.

## The policies

`bench/burying.py` is a *model*, not the product. A watcher checks 100 answers a second, a window is 20 s, and an attack is 5 to 11 times too much for it, or one burst of five
windows' work. Each cell is the percentage of lies found by one watcher, and then by five, over 20 seeds.

| Policy | Under others' answers | Own flood | One lie a key | Burst | Idle keys | Decoy | No attack, but back late |
|---|---|---|---|---|---|---|---|
| Oldest first, as it was | 20; 20 | **0; 0** | **0; 0** | **0; 0** | **0; 0** | **0; 0** | 100; 100 |
| Servers take turns | 35; 77 | 13; 44 | 10; 38 | 10; 46 | **0; 0** | 52; 92 | 97; 99 |
| Suspects first, then turns | 100; 100 | 14; 52 | 7; 16 | 17; 64 | **0; 3** | **0; 0** | 100; 100 |
| By secret lot | 37; 79 | 16; 53 | 14; 46 | 18; 61 | 16; 53 | 14; 52 | **88**; 97 |
| Suspects first, then by lot | 100; 100 | 16; 55 | 9; 18 | 19; 65 | 24; 71 | 8; **0** | 96; 99 |
| When behind, halves: lot, suspects | 100; 100 | 15; 51 | 9; 32 | 13; 50 | 15; 51 | 33; 78 | 96; 100 |
| **When behind, thirds: oldest, lot, suspects** | 100; 100 | 9; 38 | 6; 23 | 8; 36 | 9; 38 | 21; 65 | 99; 99 |

A *suspect* is a server that has been caught. In *idle keys*, 200 keys sell a little each and never lie, while one floods and lies. In *decoy*, one key gets
caught on purpose and floods, while another lies. A cheater picks the column, so a row is as good as its worst cell.

- **Turns between servers were my first idea, and are a trap.** They protect a small server's answers, but a cheater floods with the key that lies, and spends the other
  turns with idle keys. A key costs only a stake that it gets back.
- **Suspects first would have passed the workload, and is a trap too.** One lost collateral buys all of every watcher's time. So suspects have a part, and take turns in it.
- **A plain lot has the best worst case.** But it loses answers that nobody attacked, when a watcher comes back late, and it makes nothing of a catch: it would fail the workload.
- **Thirds finds about a third fewer lies than halves** in a flood. I chose it all the same. With it, a watcher that has three times the speed that the market needs misses no open answer (reasoned),
  however late it is, and being late is far commoner than being flooded. The model's late watcher has 2.2 times.

Not built: weighting the lot by collateral, which is what a flood really costs. A transcript does not have it. With the default tariff much of the collateral goes by an
answer's work anyway, so it would matter only where prices differ widely.

Not built: remembering runs, so that a repeated question is checked for nothing. The workload's surge is one question 600,000 times, and would vanish. A cheater would change one token.

## Within bounded memory

An order is no use over a queue that holds only the oldest 50,000. So every claim is now read from the feed, and put in a *shortlist* that keeps the first lots and drops the last.
Each suspect has a shortlist too. What is dropped is still at the judge. The *sweep* reads it again in order, as before, and it alone moves the bookmark; a bit for each answer
says which were checked ahead of it. A *search* reads ahead of the sweep when there is a new suspect, after a gap in the feed, or when a shortlist runs low. There is one query at a time, and the feed
does not wait for it.

A watcher also follows settlements now, to drop what others have overturned and to suspect whom they have caught.

A watcher that keeps up fills its shortlists too, and that stays. It learns that it is behind only a quarter of a window after a burst, and would then have to search for what the feed had
already brought it. *Measured* on a busy machine, a million times over: putting an answer in and taking it out takes 0.24 us, or 0.7 us with 50,000 waiting. The shortest replay below takes 90.

## Was 10,000 a second needlessly low?

Yes, by about half. Each answer went to a worker alone, which is two wakings for a replay of 0.1 to 0.2 ms. A worker now gets up to 256 positions at once, if enough wait.
*Measured* on eight cores of a busy machine, three times each in turns, with 30,000 answers that take 90 us each to replay:

| Answers a second | One at a time | By the handful |
|---|---|---|
| Alone | 26,700 to 28,900 | 47,700 to 49,600 |
| Beside eight spinning threads | 11,600 to 15,800 | 27,900 to 30,700 |

It means nothing for a real model, where a replay takes far longer than a waking.

## The workload

*Measured*: `surge-faults`, unchanged, with its history checked, on eight cores of a machine that was very busy. These are all the runs that were made.

| Build | Answers never checked | Wrong answers that became final | Also failed |
|---|---|---|---|
| Before | about 357,000 | **79** | `check-readings` |
| Before | about 349,000 | **115** |  |
| Thirds | 153,475 | 0 | `check-readings` |
| Thirds | 88,258 | 0 | |
| Thirds and handfuls | 0 | 0 | `check-readings` |
| Thirds and handfuls | 0 | 0 | `check-readings` |
| The same, `--watcher-shares 10` | 0 | 0 | `check-readings` |

The rows with answers unchecked are the ones that show the order at work. In the others the watchers kept up, partly because log time nearly stands still in the surge. `check-readings` is
[the 1 ms](../runs/fourth-check.md#the-1-ms).

`load` runs the product's watcher, one for each process, and tells it nothing of which answers are wrong. But **this workload is the easy column**: its cheater lies from the
first second, before the surge, and so is a suspect throughout. The other columns are held only by the model and by the tests in `crates/watcher/src/worklist/tests.rs`.

The storm was run ten times in turns with the build before, cut down as `bench/run.py` does. Verdict p99 was 0.98 to 8.65 s, median 1.35, against 0.98 to 6.34 s,
median 1.10: the machine was too busy for that to settle anything. In the two pairs during which it was nearly quiet, they were 0.98 and 1.03 s against 0.98 and 1.07.
The watchers' CPU time was 21 to 27 s, against 18 to 26.

## Still weak

- A flood still hides most lies, as the table says. Only more watchers, more cores or dearer claims change that.
- A watcher knows that it is behind only when a quarter of a window has gone. Until then it is as predictable as before, though nothing has closed yet.
- Suspects are forgotten on a restart, and those caught during a gap in the feed are never learned of. An answer that was overturned then is checked for nothing.
- A search reads 512 short answers a query. If it takes longer than a window, a new suspect's earlier answers are not all found.

## Since audits

The judge's draw now sees to it that no place in a flood is safe, so [the lot is gone](auditors.md#what-became-of-the-triage). The oldest answers and the suspects have a half each.
