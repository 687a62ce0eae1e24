# X8: a seat buys delay below its price

Open. Three fixes were built and failed. None can keep promises 20 and 130 with a seat's bond as it is.

**Found by** whoever held [X5](bug-X5-documents-disagree.md#new-bugs)'s contradictions against the code, by reading.

**How it showed.** Promise 43 says that delay is paid for, at a credit for each millisecond that a challenge adds to a server's deadlines. An accomplice in a seat challenges all its server's answers, and loses one seat bond.
On `tiny` that is 41,500 credits for up to two hours. A challenger [past its own cap](../decisions/declared-speed.md#a-challenge-past-the-cap) also pays less than the time is worth. No verdict changes; lies fall later.

**Cause.** A seat's games pay no fees, so that stalled lies cannot drain an honest auditor. Its bond does not grow with the games that it opens.

**Tests.** In rules, `delay_costs_a_seat_what_it_costs_any_other_challenger` and `so_it_does_a_seat_that_has_no_other_stake` are expected to fail. Each buys 120,460 ms for 82,900 credits.
`an_honest_seat_that_has_no_other_stake_challenges_all_the_lies` is what a fix must keep.

**Why the seat cannot be made to pay.** Take two seats that have nothing but their bonds. One challenges 20,000 lies, and the other 20,000 right answers. Until a game ends, the judge sees the same acts.
Promise 130 has it accept the first seat's challenges, and promise 20 has it give the second's server time for them all, in deadlines that never change. The second seat then has only its bond to lose.
So a fix must refuse or put off an honest auditor, raise every seat's bond, or charge somebody else.

| Design | Outcome |
|---|---|
| The bond grows by a fee for each open game, or the challenge is refused | Built. The first test passes. The honest seat is refused its 10,363rd lie, and would lose its seat for missing that audit |
| It grows only as far as the free stake goes | Built. The first test passes, and the second does not: a cheater unstakes first |
| Challenges wait until the bond covers them | Not built. A cheater then stalls each lot of a poor honest seat's games for an allowance, which is longer than the delay that it buys now |
| A seat is drawn no more once its bond is used up | Not built. Some hundreds of audits on `tiny` would steer draws from a poor honest seat to accomplices, which changes verdicts |
| The bond is at least the price of a horizon | Not built. On `tiny` an honest seat would risk 7,200,000 to earn 16 a pass, and one bond would still buy that time in each round and for each server. An operator can have it with `--bond-replays` |

**Why the server cannot be made to pay.** It could be charged for that time if one of its answers falls. But take a cheater whose accomplice challenges all its right answers, and which lets its lie time out.
And take an honest server whose enemy does the same, and which loses one answer in an outage. The judge sees the same acts, so one seat bond would let that enemy fine an honest server for a horizon. To charge only after a lost step charges nobody, since a cheater chooses how it loses.

## A third attempt: demand the unpaid moves later

If nobody can be made to pay, the time might not be given. While no paying challenger was in play, the server's move got a turn in place of a deadline, at half of its speed. That refuses no auditor.
It was built in the rules and run on the toy model, with an allowance of 120 s.

| When the verdict is due | As it is | With turns |
|---|--:|--:|
| A silent cheater's lie, alone | 130 s | 130 s |
| The same, behind 5,000 games of a false seat | 155 s | 130 s |
| A staller's lie, alone | 160 s | 160 s |
| The same, behind those games | 216 s | 191 s |
| The last of 5,000 lies that an honest seat has challenged | 155 s | 180 s |

A staller keeps over half of the delay, and an honest seat's verdicts lose as much as the others gain. That also passes the bound that `quote` gives. It was not kept.

Volunteers pay no fees either. So a slow false one buys delay under its price, and a seat can [defend lies on its one bond](bug-N13-decoys-tie-up-a-volunteer.md).
