# B48: a batch deadlocked on trust, and its user was shut out

**Found by** an independent test under load.

**How it showed.** On a default market, none of one user's 256 calls for 4,000 tokens was served. The user then got 429 for ten minutes.

**Cause.** A run took its user's trust 512 tokens at a time. All got in, grew in step, and reached the cap of 64 contexts together. All were given up, and counted as the user's unpaid runs.

**Fix.** A sale holds the trust for its whole length limit from its admission, also if it begins on an advance. An order that does not fit is declined briefly, and waits at its gateway.
A run costs its user no trust if the server gives it up for room, lets it expire, or loses it to another server after standing still for 3 s.

Those runs used to count so that nobody could get tokens free by keeping a server full. `server/src/losses.rs` now guards that: once a user's runs have lost the server 64 contexts in
ten minutes, its orders get room for their whole limits, and so cannot be given up for room.

| Option, reasoned | Why not |
|---|---|
| Hold trust whole only for a stated limit, and give up the youngest of the rest | One user alone could cause that shortage, and read the start of any number of answers free |
| Keep one context in reserve for the oldest run | The rest finish one by one, and are silent for longer than a gateway waits |
| Let trust overdraw as runs grow | The bound on a server's loss would be 16 times as high on `tiny`, and more with a longer context |

**Cost.** One user can run 64 calls with no length limit at a server at once, where about 1,000 short ones fitted. Further ones wait, and get a 429 if that takes two minutes. A user past the bound on losses must state a limit at a server that cannot back a whole context.

**Tests.** gateway `a_batch_that_is_more_than_its_users_trust_is_served_in_turns`, `a_run_that_begins_on_an_advance_holds_the_trust_for_its_whole_limit` and
`a_run_that_its_server_lets_expire_costs_its_user_no_trust`. `a_run_that_outgrows_the_memory` asserted the ban, and now asserts that there is none.
