# One request at a time for each user

`regions` and `real-market` had not ended after four minutes on a quiet machine. `regions` stood at 181 of 200 lies overturned, with idle replicas.
`real-market` had settled all its lies. Only the last lines of those runs were kept.

## Wrong guesses

The 19 looked like lies that had become final. We suspected the watchers' notes and samples, claims lost in a failover, a server's cap, and the seats' reports.
But copies with all the lies, the same faults, real lengths, 12 or 16 servers and 3,000 users settled every lie. Scaling the users down had removed the cause.

## The cause

Both workloads buy through one gateway with 30,000 users. It kept a place for every user, busy or not, and shared only the places that were left.
With 20,000 files, none was left from 5,000 users on. So an idle gateway refused each user's second request as "full", with a `Retry-After` that grew to 30 s.
[W22](bug-W22-refused-and-charged.md#an-attack-on-those-mends) had measured this cost, and left it.

The busiest user makes about 12% of the purchases: seven a second, and about 23 of the 200 lies. One at a time, at several round trips each, they take many minutes.
That fits 19 lies not yet bought. The two full runs were not repeated with the old gateway to prove it.

## Options

| Option | For and against |
|---|---|
| More gateways or fewer users in `load` | Hides what any large operator would meet |
| Always share half of the places | A user is sure of a place only up to 2,500 users |
| **Always share an eighth** | Up to 4,375 users, where it was 5,000. With any number of users, 512 requests can be in intake and 1,403 under way, besides one for each user |

No user can take more than its own places and the shared ones, so it still takes thousands of busy keys to shut another out.

## What it gains

A light copy of `regions` ran on both builds side by side, on a crowded machine. It had 12,000 users, short answers, and 8 purchases a second, most of them one user's.
The new build also had a quarter of an hour's other changes. Soon after these figures, other work starved both runs, and neither ended.

| After 28 s | Receipts, about 100 of them the surge's | Purchases waiting for over 15 s |
|---|---|---|
| Before | 156 | 114 |
| After | 405 | 0 |

Run again by itself, the new build delivered all 736 purchases by 84 s, overturned all 24 lies, and ended. The run still failed, on a freeze of 30 s while over 70 threads waited for its six cores.

A copy of `real-market`, made lighter in the same way, ran once on each build:

| | The run | Median purchase |
|---|---|---|
| Before | Settled all 48 lies, and had not ended by its limit of 240 s. Purchases were still told that the gateway was full | 25 s |
| After | Ended at about 100 s, and every promise held | 0.48 s |

Test: gateway `idle_users_do_not_hold_a_busy_one_to_one_request_at_a_time`.
`any_number_of_users_leave_a_quarter_of_the_files_and_each_has_a_place_if_there_are_enough` asserted that 200 greedy users on 64 places share none.
It now expects exactly 56 of them served, where it expected 64. Its case of 50 users is unchanged.

`load` now says in each line of progress what it is waiting for, with the gateway's latest error.
