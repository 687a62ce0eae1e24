# The twenty-second check

**Current for `5ba89c25`.** A model that wrote none of the product made this check, and the findings are model-labelled. It found no lost data, no wrong verdict and no redemption that was paid twice. Two scenarios broke on one seed each, since a server kept long orders waiting. Three others broke by faults of the recorder or its checks, of which two are mended.

Every run is listed. They had eight cores to themselves, four or five at a time, and kept those 69% to 93% busy. Other work shared the machine's disk. All builds were release builds.

| Build | What it has |
|---|---|
| `5c40275c` | The code before the last fixes |
| *Second* | That, with the saved vouch and the wider windows between replicas |
| *Third* | The product code of `5ba89c25` |
| `5ba89c25` | The final code |

## The outside check

[Its](../../testing/blackbox/README.md) 165 runs recorded 149,080 purchases and 145,512 answers, of which 34,343 were counted wrong, and 96,356 games. Both seeds were fresh.

| Seed | Build | Held | Which |
|---|---|---|---|
| 333494 | `5c40275c` | 74 of 77 | All but `hung-disk`, `rot` and `flipped-bits` |
| 333494 | `5c40275c`, with the recorder mended | 2 of 2 | `hung-disk`, `rot` |
| 333494 | `5ba89c25` | 0 of 1 | `flipped-bits` broke again |
| 219587 | Second | 22 of 22 | `lose-two`, `amnesia`, `replicas`, `nemesis`, `salvage`, `restore`, `salvage-behind`, `replace`, `rolling`, `stand-ins`, `unmounted`, `refills`, `last-copy`, `blackouts`, `hung-segments`, `narrow-peers`, `partitions`, `same-name`, `move-back`, `storm`, `rush`, `rotten-replicas` |
| 219587 | Third | 14 of 14 | `rolling`, `storm`, `late-standby`, `crowd`, `nemesis`, `late-watcher`, `siege-after-a-kill`, `late-return`, `lost-with-its-standby`, `brink`, `mirror`, `relapse`, `orphans`, `chaos` |
| 219587 | `5ba89c25` | 47 of 49 | `rot`, `hung-disk`, `flipped-bits`, `lose-two`, `storm`, `salvage`, `long-game`, `late-contradictions`, `rolling`, `last-copy`, `former-reader`, `sdks`, `full-servers`, `shared-database`, `starved-watcher`, `rebooted-watchers`, `absent-watcher`, `books`, `stalling-leaders`, `narrow-idle`, `blocked-drain`, `shifting-ways`, `narrow-failover`, `decoys`, `narrow-all`, `dripping-server`, `query-flood`, `narrow-links`, `gateways`, `throttled`, `watchers`, `like-calls`, `one-way`, `servers`, `busy-backup`, `surface`, `long-pauses`, `narrow-in`, `standby-restarts`, `minority`, `calm`, `slow-start`, `narrow-out`, `unfinished-calls`, `false-auditor`, `deaf-leader`, `refunding-auditor`. `early-ends` and `standby` broke |

So all 77 ran on both seeds. The five that [broke last time](twenty-first-check.md#the-outside-check) held on both: `shared-database`, `last-copy`, `blackouts`, `refills` and `storm`. On the first seed `storm` paused its watchers for 23 s of their 30, and all 1,255 lies fell.

### What broke

**`flipped-bits`: the product.** `answered` failed in one of about 2,800 cases, at the same purchase in both runs. After the salvage, an order of 400 tokens waited 68 s for the one server that it named, and 63 s on the final build. That server sold shorter orders at first, and then stood idle. The buyer hung up at the first token, as was its habit, and the run had no time left for a retry.

The wait is within the manual's two minutes, and no credit was lost. Two orders waited so in each run. Three were sold within half a second after the server's last pending answer was settled, which is [N9](../bugs/bug-N9-orders-kept-out.md). The fourth was sold just after one of its last four. The server logged no reason. So the last check was probably wrong to blame starved cores alone for `last-copy` and `blackouts`.

**`early-ends`: a slow server, not fully traced.** `answered` failed in 4 of 1,394 cases. Four orders of 1,200 tokens waited 48 to 92 s for their first token, and their buyers then hung up with no time left to retry. Their server had been killed and wiped, and the most that it would declare had fallen from 13 to 5. It went on selling such orders, one every few seconds. Five scenarios were running then, so starved cores may be the cause, or N9. No credit was lost, and it was not run again.

**`standby`: a check was wrong.** `challenge-window` failed in 3 of 266 cases. The judge had taken all three challenges. The false challenger sent them again, waited 5 s at a paused replica, and so missed its moves. The next replica rightly said `timed_out`, which the check did not know. It now accepts that refusal only from a challenger whose game on that answer has timed out, and the same record then holds. A second reader confirmed the change.

**`hung-disk`: the recorder.** It fills the log with refused proofs until a replica begins a new file, and hangs the disk then. Those proofs still had the form from before sealed evidence, and the disk had not hung after 90 s. With today's form it hung after 33 s. No check changed.

**`rot`: a check was wrong.** It took a claim of one token for a wrong answer that stood. The root was that of `tollgate run` at that limit. The gateway had sent the token after 12 ms, and the buyer had hung up after 23 ms with bytes unread. So the early end was lawful. But the check guessed from the claim's time whether a token had arrived, and a paused judge and a killed server had delayed that claim by 2.7 s.

The recorder now looks at the unread bytes, and the check also accepts an early end if a chunk of that very answer was among them. A second model read the change, and found it as strict. The old record lacks that field, and holds once it is added. `--doctor` then caught 125 of its 127 spoiled records. The other two had no place in its six records, and were caught in that of `orphans`.

## Payments, closed histories, prices and proofs

Five scripts followed the manual as an operator, a payer and a buyer would, for [promises 108 to 117](../../testing/blackbox/promises.md#promised-since). They used the outside check's market, and killed, wiped, paused and cut off its replicas throughout. They were throwaway, and are not in the repository.

| Script | What it does and checks | On `5ba89c25` |
|---|---|---|
| Credits | Issues, transfers and redemptions race, and are killed and repeated, beside sales and the payout job. There are three restores and a salvage. Each balance is exact, each redemption is paid once, and issued equals held, burned and redeemed. A closed market keeps still through more faults, and a removed reader gets nothing | Seed 24743 held: 911 payments in 2,545 commands, of which 100 were killed. 373 payouts, and 1,230 tries by removed readers |
| Poor accounts | A transfer and a redemption race for a whole balance. Any backup is restored, also one from before an account or from a closed market. Redemptions open only when all that was paid is burned, and paid and held equal deposited | Seed 25687 held: 22 restores, 18 races, 26 payouts, and 17 refusals to open |
| Vouch | `vouch --accept-loss`, and then kills of its replicas or of the command. The market closes, gives no tokens, reopens and stays open, and keeps every receipt | Seed 5383 held: 16 vouches, of which 11 closed the market. The rest were killed first |
| Proofs | Conversations with shared prefixes at two prices, and a cheater, while servers and gateways fail too. Bills, books and the judge agree, and no key gets another's cache or proof. Proofs are verified with every node stopped | Seed 9109 held: 1,654 answers, 1,155 with a discount. 1,797 right proofs passed, and 147 of lies and 942 changed ones failed |
| Routes | All four routes, with stops, echoes, tools and choices, through a restore and faults of the database. A buyer and a seller keep emptying their balances. The books follow the judge, and each answer has a proof | Seed 59671 held, on PostgreSQL: 1,087 answers and proofs |

The earlier runs were on `5c40275c`, but for one.

| Script | Held | Did not |
|---|---|---|
| Credits | 15099, 14909 | |
| Poor accounts | 26894 | 9789 met the case below. In 13324 the script killed `operator wait`, and never ran it again |
| Vouch | 23404, and 8628 on the second build | |
| Proofs | 27387, where only one of the two prices was within `--max-price` | In 30994 the script counted steering twice, retried a 410 under its old key, and left out a buyer's reward for a contradiction. In 22126 it took nine right answers of the cheater for lies. The watcher and `verify` found them right, and so did `tollgate run` for the seven that it could be given |
| Routes | 42931 on PostgreSQL, and 51138 on SQLite | A first start of 42931 had every server above `--max-price` |

**Lost transfers cannot always be repeated.** Bob sends Ann 504 credits, Ann sends 248 back, and each redeems the rest. After a restore the paid redemptions are burned first, so neither has enough for its transfer, and redemptions stay closed. They open once Bob sends the net 256. Nothing is paid twice, and [the manual](../../docs/credits.md#redeem) now says what to do.

**A lead that was not traced.** At the end of 59671, `tollgate_unkept_proofs` stood at 11, though every claimed answer's proof could be had. By the code it also counts orders that have no claim yet.

## Not checked

The scenarios that run only if named, `combined-attack` among them. A lost `redemptions.json`, and `redemptions --accept-loss`. Customers' keys, upgrades, trained models, power cuts and GPUs.
