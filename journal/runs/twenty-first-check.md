# The twenty-first check

**Of `0efbbdc5`;** [a later check](twenty-second-check.md) ran its five broken scenarios again. A model that wrote none of the product made this check, and the findings are model-labelled. It found no lost data. It found four bugs around money and gateways. Five scenarios broke, and in one of them lies stood while every watcher was away past its allowance.

Every run is listed. They shared six cores of a machine at loads of 160 to 400, whose host took about 40% of them. The binary was an optimised build of `0efbbdc5`, but for two development builds: an *earlier* one from shortly before it, and a *later* one from shortly before `3a30c00f`, which has redemptions. The scripts beyond the outside check were throwaway, and are not in the repository.

## Bugs

| Bug | How it showed | When this was written |
|---|---|---|
| One redemption stops all payouts | The judge took a memo with a NUL, for one credit. `examples/payout_job.py` then died on it at every run, before the later ones. By reading, so does any memo that the paying command rejects | Reported |
| `operator issue --csv` paid twice for a file that was saved again | Of 248 variants of four files, 124 read alike, 111 were refused, 4 had only a header, and 9 were paid again. Those respelt a reference: `1001.0`, a date, a loose accent or a curly quote | Changed in `3a30c00f`; the variants were not run again |
| `deploy/nginx.conf` gives 502s in a rolling restart | Three gateways restarted in turn: 12 of 24 requests failed, though two always served. With `max_fails=0` none did | Reported |
| A gateway that forgets `--database` sells on its old books | It was ready, and showed 150 credits spent of 274. With the flag back, the sums were right again | Reported |

## The outside check

22 of its 77 scenarios were started on `0efbbdc5`, each once and on a fresh seed, two or three at a time.

17 held: `restore` 520925, `chaos` 487975, `busy-backup` 548866, `nemesis` 449565, `standby` 93306, `flipped-bits` 527640, `hung-segments` 679885, `rolling` 939006, `amnesia` 245121, `orphans` 880197, `partitions` 737996, `mirror` 422013, `watchers` 465498, `surface` 908786, `late-contradictions` 408073, `servers` 450040, `rotten-replicas` 260328.
On the later build, so did `restore` 169965 and `salvage-behind` 730846.

| Broke | Checks | Cause |
|---|---|---|
| `shared-database` 52941 | `answered`, 5 of 1,665 | The nginx bug. The scenario's first probe comes before the gateways start, and nginx then shuns all three for 10 s |
| `last-copy` 261720 | `answered`, 6 of 3,716; not ended in 600 s | A server that went on selling kept some steered orders of 400 tokens out for up to 240 s. It said "try again in 250 ms", and logged nothing. That has the shape of [N9](../bugs/bug-N9-orders-kept-out.md), and was not traced |
| `blackouts` 24258 | `answered`, 1 of 3,151; not ended in 600 s | One such order, for two minutes |
| `refills` 903434 | `answered`, `money`, `tokens-survive` | A prompt of 100,058 tokens was claimed 7 s after its buyer gave up, so the recorder had no tokens or price for that answer. The ledger differs by that price, 100,082 |
| `storm` 448197 | `watchers-never-lose`, 80 of 3,753; `wrong-falls`, 73 of 1,248 | Buying the lies kept all four watchers paused for 45 s of log time, with an allowance of 30 s. That is [W25](../bugs/bug-W25-away-past-the-allowance.md) |

None of the five was run again, or on the last release. So starved cores are a likely reason for the last four, and not a proven one.

## The scripts of known bugs

81 of 93 passed.

| The other 12 | Why | As a copy, or alone |
|---|---|---|
| Two read the payer's balance with a limited key, and one shared only a cache | Both are upgrade steps | All three passed. With one `--data`, 0 of 1,200 clients paid twice |
| Four build a `Bisection` with no `positions` | The outside check's class has changed | Three passed. The one for a watcher's cap could not sell fast enough, and has no result |
| One lacked Anthropic's SDK | | Passed |
| An audit's second purchase, a batch of 256 calls, and a batch of short prompts | Timeouts on starved cores are suspected. The first batch served 177 | Each passed at a second try, under less load |
| The release is not shown | `--version` is still the last release's | Fails |

## Other records

| What | Counts | Result |
|---|---|---|
| Three gateways on one PostgreSQL, with customers' keys, routing and kept proofs. Every role and the database were killed, paused or wiped | 366 calls, 435 answers, 50 overturned, 32 faults | 22 checks held. Two earlier runs had no result: the build lacked keys for customers, and the recorder split a stream wrongly |
| The same on one SQLite, with disks that fill | 1,189 calls, 1,364 answers, 150 overturned, 34 faults | Held. Replicas and the mirror ended on a full disk, and came back whole |
| Racing issues, files and transfers, on the earlier build | 246 payments with 140,592 rows, 140 commands killed, 11 faults of replicas | Each was made once, and a cap held exactly |
| Random payments, redemptions, payouts and restores of any backup, on the later build | 180 steps, 15 restores, 25 payouts, 47 sums | Paid and held equalled deposited each time |
| A paid redemption undone by a salvage; and by a restore that is reopened from an old `redemptions.json` | One each | Not paid twice. In the second the judge took a new redemption, and only the payout job's cursor stopped it |
| A seller, a watcher and a buyer take out all that they can | | Collateral, a seat's bond, escrow and the cover for fines stayed |
| `retire`, and new terms, with lies pending, on the earlier build | 3 runs, 24 lies, 24 right answers | Each lie fell, and each right answer stood |
| Two of three watchers stop in mid-game, with an allowance of 4 hours. The third is restarted, wiped or late, or loses its leader | 120 lies | All fell within 10 s |
| Proofs | 25 proofs, 205 changed copies | Each right one passed, and each copy failed. `verify --model` refused two honest responses with an echo, [as is known](../bugs/bug-small-faults-of-the-gateway.md) |
| Keys for customers, at two gateways; `provider`; books moved into PostgreSQL and out; a judge and a database that go back | | Limits, rates, revocations, routes and sums held |
| Upgrades from `89623a48`: a killed market, one that sells `smollm2`, and five hosts with a lost disk and a killed upgrade | 4 runs | Tokens, roots, retries and proofs carried over, and an old backup restored. One script's last sum failed, since it too read the balance with a limited key |

## The manual

An operator, a seller, a watcher and a buyer each followed it with only `cluster.toml`, and none was stuck. It had 15 small faults, which were reported. Two can cost a user something:

- `operator retire` ends every name of the same weights, so it also ends the edition with a mended template.
- `tollgate market` prints 12 digits of a key. `provider.ignore` takes those without a word, and ignores nobody.

## Not checked

The other 55 scenarios, any commit after `3a30c00f`, `smollm2+a8` beyond its import, power cuts, GPUs, and PostgreSQL's throughput.
