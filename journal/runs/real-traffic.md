# Real traffic and the storm, measured: the bytes are gone, and the judge is hardly faster

Tokens left the log, the feed lost its prompts, and a purchase lost its two reads. These are the runs of all that together, by turns with `4071d756`, on 32-core machines.
The new build is `5c457fae` in the first five rows and `7228740a` in the rest, with no control loop. Runs in brackets had a starved host, and the pair of `real-storm` a busy one. Neither brief workload has a backlog.

| | `4071d756` | New | Goal |
|---|---|---|---|
| `storm-brief`: verdict p99, s | 1.85, 2.16, (13.6) | 1.95, 1.55, (5.37) | A third |
| Its receipt p99 in the storm, ms | 119, 126, (343) | 48, 79, (125) | No worse |
| `market-brief`: median purchase, ms | 78, 57, (28,840) | 29, 26, (8,307) | A quarter |
| Its receipt p99, ms | 82, 29, (1,630) | 56, 34, (340) | Half |
| Its median receipt, ms | 13, 10, (294) | 18, 15, (80) | |
| Short claims a second | (3,813), 5,625, 5,709 | 5,513, 6,368 | 25,000 |
| Those of 1,020 + 129 tokens | | 6,467, 6,502 | 15,000 |
| etcd, with rows of the same two sizes | | 94,339, 87,571; 30,442, 33,992 | |
| `lone-lie`, s | 5.47, 5.48, 5.47 | 3.02, 3.01 | Half |
| `real-storm`: verdict p99, s | 4.90 | 3.46 | 1.5 |
| Its median receipt in the storm, ms | 4,021 | 1,240 | 50 |

Short claims are at about a sixth of the calculated roofline of 30,000 to 45,000, and long ones at a fifth of theirs.
Both lengths cost a follower about 200 µs a claim, while the signatures, the rules and the store come to about 60 when each is measured alone. The rest is not explained, and is the first thing to profile.
The benchmark is harder than it was, with 30,000 buyers, and the old build too got only 56% of the 10,200 that it gets elsewhere.

## Single runs

| | Result |
|---|---|
| `agents` | 2.84 bytes on disk for each fresh token, for a goal of 6. Its history held |
| `real-burst`, at `416576fb`, with no history | Receipts were as usual about 25 s after the burst, for a goal of 30. At 2,300 a second a replica used 1.6 to 1.8 cores |
| `real-market` | It never ended, in two runs. All 400 contested answers were settled in both. The first probably met [a gateway's limit](../bugs/one-request-a-user.md). In the second, five purchases were stuck, probably by X45 |
| `regions` | No report, in two runs. The first probably met the same limit. In the second all 200 were settled, and reading every answer back outlasted the time allowed |
| 11,000 streams, on a starved host | 9,534 were open at once, and 5,628 ended whole. The gateway took 2.6 GiB |

With every payload riding on the leader's appends, 8 s at 2,240 claims a second and 6 s at 6,940 took 153, 135 and 129 s, and one replica sent 12 to 16 GiB. With pushes they took 18 s each time, and 0.6 GiB.

Not run on the new build: `storm.json` and `market.json` with their backlogs, the tenfold and stalled storms, the siege, and the fault workloads.

## The fault workloads, just before these changes

One run each at `6040f371` with `--history`, in the test profile, on a machine that was also compiling. `peak-faults`, `siege`, `siege-lost`, `every-fault` and `failover` held.
`flood` failed the rule on the clock's readings, with 9 checks over 1 ms against the control's 1, and broke nothing else. Its median purchase took 24 s, and its clearing p99 was 117 s.

## Open

- **X45.** A server lowers its declared speed only if a plain one-token order shows that it must. A speed that is too high for long or steered orders therefore stays, and those are refused for good. [Since fixed](../bugs/bug-X45-idle-and-full.md).
- **X46.** A keyless retry pays again for each record that a gateway's log has lost. Only a flipped bit gets a warning. [Since fixed](../decisions/gateway-log.md#damage-x46).
- A funded key can lend about 65 free answers at each server to keys with no funds, every ten minutes. [Since fixed](../decisions/one-trip.md#who-vouches-for-an-order).
- Two stolen replicas' keys can forge a receipt in the earlier format, which `tollgate verify` accepts. [Since fixed](../decisions/upgrade-from-the-oldest.md#earlier-receipts).
- A keyed retry with structured output gets a 422 across the upgrade. It names the answer, and pays once. [Since fixed](../decisions/upgrade-from-the-oldest.md#retries).

## A wrong guess in the upgrade

The conversion took the list of account holders to be in order of account numbers. It is in order of keys, so converted payloads named the wrong buyer, and old answers could not be read. The test of a whole upgrade caught it.
