# An independent check of the one store

Current.

The gateway's nine stores had just become [one](../decisions/one-store.md), with [a new rule for retries](../decisions/keyless-retries.md). This check recorded what clients sent and got back under faults, and held the record against the judge and the manual. It also read the checks that changed with them, against `89623a48`.

It found one fault, which is fixed: a full disk made a call with no key pay twice. No sample reached two calls, no gateway ordered past a limit, and the books equalled the judge's to the credit.

## The promises

| Promise | Cases |
|---|---|
| No sampled answer goes out twice without a key. An answer counts as seen if its id reached the client's socket, read or not | 7,896, of which 4,689 followed another sample of the same body |
| A keyed call pays once, at any gateway | 3,201, of which 1,871 were retried |
| A marked retry of a fixed text pays once, even after a whole response | 127 such losses |
| A sampled call pays once more, at most, for each response that went out and was lost | 2,300 bodies, of which 1,353 had several calls at once. 301 paid again |
| A 402 orders nothing | 476 |
| A key's `spent` is what the judge took for its rows, and peers list the same | 324; 108 |
| Each row has its claim's key, counts and refund, and each answer is listed | 27,536; 15,880 |
| A user's balance is right to the credit | 72 |
| What one set of books has ordered stays within the key's limit | 108, and 100 keys in runs of their own |
| `usage.cost` is the receipts' prices, and the prompt's count has the claims' steering | 9,204; 8,218 |
| A backup of busy books succeeds, and so does its restore | 63 commands |

The older promises about receipts, verdicts, texts and webhooks were checked in the same records, and held.

## The runs

Each market had five replicas, two servers, two cheaters, two watchers, a standby, a mirror, and three gateways, of which two shared their books. The model was `tiny`, the build an optimised debug one, and the machine had 32 cores at loads of 60 to 420. The recorder is not part of the project. Every run is listed, but for those that could not start: three lacked `nft`, and in four the gateway rightly refused default books on a tmpfs.

| Commit | Seeds | Purchases | Tries | Faults | Broke a check |
|---|---|---|---|---|---|
| `53958749` | 1 to 7 | 3,490 | 12,587 | 195 | Seed 6 paid twice. In seed 7 a limited key waited |
| `a777910e` | 11 to 15 | 3,110 | 13,689 | 185 | Seed 11 paid twice. In seed 13 limited keys waited. Seed 14 met an unmarked retry |
| `87ad34e8` | 21 to 26 | 3,545 | 14,479 | 183 | None |

Tries include refused connections. The 563 faults were 160 kills, 107 pauses, 65 cuts, 63 SIGTERMs, 31 full disks, 26 cleaned caches, 15 empty disks, 6 restores of the judge, 6 of the books, 3 upgrades from `89623a48`, and 81 backups and changes of price. A gateway held SQLite's write lock in 21 of the kills and 41 of the pauses. A full disk was a small tmpfs, filled to its last page.

Those markets seldom press a limit. So in three more, twelve clients with one body drained each key at three gateways with the same books, while one was paused or killed in a write, or the disk filled. There were 37,031 requests, 100 faults and 5,277 delivered samples, all different. Of 100 keys, 70 ended within one answer of the limit, and none past it. The other 30 were in the first run, whose clients stopped too soon.

The recorder's checks did fail on doctored records: a repeated sample, one credit more, a lower limit and a lost list. The outside check's `amnesia` held with seed 1 at `a777910e`.

## What broke

**A call that ended on a full disk paid again.** The write that lets go of a purchase failed, and nothing repeated it. The purchase stayed held by a living gateway, so the retry bought anew, though no byte had gone out. Staged, five calls paid for ten answers, in three runs of three. `89623a48` paid for five. The simulator missed it, since its disk fails one write and not the next. The gateway now repeats that write, and the staged case holds at `87ad34e8`.

**After a restore of the judge, a limited key can wait for minutes.** Seven purchases gave up after 429s, in two of three markets with restores. Credits were still held at the end, as the manual says of an undone order that did not end at a stop. Which orders held them was not traced. This was no starvation: the waits were 120 s to the second.
Some requests for several choices waited 240 s, where the manual says two minutes. By reading, `fund_choices` waits a second time for a retry, as it did at `89623a48`. The manual now states that wait.

**An unmarked retry of a seeded stream paid again** after `audit_timeout`. Its tokens had gone out, so the rule requires that, and the recorder now counts it apart. The manual's "a retry waits on" is true there only of a key or a marked retry.

**Not counted as faults:**

- Thirteen calls that had received no byte paid again across a kill or an upgrade. Nine were at an upgrade, which takes a claimed order for sent. A record cannot show that a kill fell between the flush and the first byte, and one or two of the other four may have been the fault above.
- `spent` ended above `limit` for 8 of 72 keys. Each had keyed answers that were also asked for at the gateway with other books, and was within its limit without those. Books list such an answer whoever ordered it, so a limit is exact only within one set of books.
- Books that were restored from an older backup lacked 470 later answers, and 37 calls with no key paid again across a restore of the books. The manual states both.

## The checks of retries

The outside check's `pays-once` was given 2,496 doctored records, at `89623a48` and now. It newly refuses 48. It newly accepts 94, each a sampled call with no key that paid once more. `samples-unshared` accepted no repeated id. But the checks give way in more than the one case of a response that was lost after it went out:

| Where | What else may pay again |
|---|---|
| Outside check | A sampled call whose gateway is killed after the claim, with no byte sent |
| | A stream that hangs up on only its head or a keep-alive. That is mended if the client has read them, and not if the kernel still holds them |
| | An unmarked retry of a fixed text. The buyers now mark every one, so none is tried |
| Simulator | That unmarked retry; a fetch by id; restored books |
| | A retry whose first try is still open, among like calls or at a paused gateway. The old run had no such tries, or excused them too. The manual does not say that this pays again |

## Other changed checks

These were read, and not run.

| Change | Finding |
|---|---|
| B301, B299 | As strict. No seed, limit or check changed |
| B28 | It changes a fault's timing: a pause is capped. That is the same on a host that buys 60 lies in 3.6 s, and milder on a slower one, where the old pause broke the scenario's own premise |
| The simulator's dating of a silence | Looser, by at least 0.3 s. It now matches the judge's tracker, which has not changed |
| The staged test of pace between regions | It asked for 95% of the earlier pace, and now for 90% of real time, before and after. Its commit gives no reason |
| B264's expected failure | Replaced by another claim: the judge serves within 120 s, in any term. [Its entry](../bugs/bug-B264-a-restarting-voter-ends-slow-installs.md) says why |
| `answered` accepts `logprobs_lost` | Looser, as the new 410 requires. `logprobs-kept` accepts any fault meanwhile as its cause |
| `delivery` subtracts `steering_tokens` | As strict about the prompt. It takes the steering's count on trust |
| `missing` counts as unavailable | As strict. It passes for no successful read |
| B242's, Y1's, Y2's and N25's expected failures; the floods, `maze`, `largest_disputes` and `refusals` with sealed evidence | As strict |
| `load`'s surge crosses `--round-trip` | Another workload where that is set, so its figures do not compare with earlier ones |

**Not covered:** power cuts, hung disks, TLS, real tokenizers, log-probabilities, short retention, and full disks of any role but the gateway.

## The last run

The same recorder ran on fresh seeds 31 to 37, on a build of `901dd0ec`: seven markets, 5,191 purchases, 19,156 tries and 261 faults. No sample reached two calls, no limit was passed, and the books equalled the judge's.
Its check of payments flagged two purchases. Both were sampled, audited and had no key or retry header, and neither client had received a byte.

| Seed | What the record shows | The stated case that it fits |
|---|---|---|
| 33 | The client hung up, and its gateway was paused 40 ms later for 14 s. Its retries at a peer bought a second answer | A retry with no header, while the first gateway is paused |
| 36 | The books were moved during the first try, whose answer was paid for. The retry was a new purchase, and got a 402 at the key's limit | A retry that reaches books which were moved |

Both were matched by their times, and not traced in the gateways' logs. The check has no excuse for them, so those two runs count as failed.
