# W1: the clock ran while nobody could reach the judge

## How it showed

- Connections *to* the leader were dropped, and those that it opened still worked. It kept the lead, log time ran, and 45 right answers fell by timeout.
- All five replicas were cut off from the parties, and not from each other. Log time ran, and 20 and 25 right answers fell in two runs.

**Found by** the first survey's outside check.

## Cause

A tick needed only a commit, which uses connections that the leader opens. The leader's probe of its own port never leaves its machine.

## The fix

**Soundings.** Five times a second each follower sends the leader 2 KiB, on the connection that carries its batches, and has it echoed. Each time that two followers have done so,
the ticker may add 900 ms. The limit is in log time, so a judge that is slow in everything is not slowed further. A leader that goes without [gives way](bug-C4-narrow-leader.md).

**Attendance.** The door pings each connection that has a ticket. A bonded party that closes its connection has left. One that stops answering is *absent* for the next 3 s of log time, unless another replica hears it.
Followers report both lists in their soundings, so a new leader knows what the old one knew. The leader holds the clock while more keys are absent than present, and for up to 3 s afterwards.
Only a new silence begins such a hold. At first a departure could too: one line fell silent, everybody else left, and an idle market stood still. A test of the door found that, on a starved machine.

| Option | Why not |
|---|---|
| Hold while no bonded party is connected | An idle market never settles, and one cheater that still gets in starts the clock |
| Hold only while a move is owed | A watcher owes nothing until it has heard of the lie |
| Hold while any party is absent | Every silent cheater could stop the clock |
| Read TCP's own acknowledgements, and send no pings | A proxy acknowledges for a party that is gone |

A crowd that falls silent looks exactly like an outage that spares a few cheaters. So these holds draw on a reserve, which [the security notes](../../testing/attacks.md#not-covered) give.

## Tests

`a_leader_that_nobody_can_call_holds_the_clock_and_gives_way`, `log_time_stands_still_while_the_parties_are_cut_off_though_a_cheater_gets_in`, those in `judge::attendance`, and a new property of the ticker's model.
Both faults were run again on real processes in network namespaces, under load, and every promise held.

## What it costs

- About 80 kB a second at the leader, and 8 bytes in each sounding for each bonded party at that follower (calculated).
- Three pings a second for a connection with a ticket, or ten if the response window is 3 s or less. That falls to one as a replica fills.
- With three followers unable to call the leader, log time now stops, though parties might reach the leader directly.
- Keys that outnumber the other connected ones can hold the clock for one allowance, and then slow it by a tenth. If the last party vanishes, settlement waits for up to a challenge window, or until another connects.
- The peers' protocol has two new requests.

The simulator has no door, so it does not cover attendance.

## An independent review

**One party's silence stopped the clock.** The test `a_server_that_is_late_with_a_move_shows_its_allowance_spent` pauses a market's only server, and it hung.
Its challenger has no ticket, so the judge heard nobody, and would have waited for a challenge window. A lone cheater could have done the same to its challenger and its buyers.

Now each replica also listens to lines that show no stake: all that have a ticket, and 16 that have none. While one of these **guests** answers, the judge is plainly within reach, and a single absence is that party's own trouble.
Guests cost nothing, so no number of them outweighs two absences, or shortens the reserve. That test is unchanged. `a_lone_party_s_silence_holds_the_clock_only_while_nobody_else_is_heard` pins the rule.
The price is pings on 16 more connections, and that a market's only bonded party has just its allowance if an outage spares a guest.

**A crowd that fell silent and was then killed held the clock for the whole reserve.** That is four hours by default. Absences are forgotten in log time, which stood still, and nobody was left to come back.
A check of the promises had shown a hold of 60 s after a hundred flooding keys were killed. Now a silent party whose connection is closed from its own end has **gone**, and counts only while nobody at all is heard.
Soundings carry one more list for that. The tests are `log_time_goes_on_once_parties_that_fell_silent_have_been_killed` and `a_crowd_that_falls_silent_and_then_hangs_up`. Both failed without the fix.

With real processes, cutting all five off from the parties kept every promise, after each of these changes. Dropping only what the replicas send lost no answer and no allowance in two runs.
In one of them the clock gained 620 ms before it stopped, where the check allows 500. Dropping only the parties' large packets [lost right answers](bug-W24-narrow-ways-to-all-five.md).

A follower that lies in its soundings can begin a hold or prevent one, within the same reserve (read, not run). `promtool` accepts the three new alerts and passes their test. The planted patch `wall-clock-deadlines` still plants the same fault (read).

**A second review found a price of counting parties as gone.** If only what the judge sends is lost, honest parties give up on their lines, and their hang-ups get through. One caller that the outage spares then starts the clock, however many are out.
The judge sees the same when a crowd is killed, so this stayed open until parties could say why they hang up.

## The cases that were left

Lines that [echo padding](bug-W24-narrow-ways-to-all-five.md) can say more than plain ones, and that closed three.

| Case | Now |
|---|---|
| Only what the judge sends is lost, the parties hang up, and one caller is spared | **Fixed.** A party that has heard nothing for 1.5 s says so before it hangs up. A killed one does not. So the first stays absent, and the second has gone |
| All five restart during the outage | **Fixed.** Each replica keeps whom it misses in the file `attendance`, twice a second if that has changed. Those whom it heard count as gone after a restart, so it also waits if it comes up behind a wrong firewall and hears nobody |
| A proxy closes every connection | **Fixed while nobody else gets in.** A party that leaves says goodbye. One whose line ends without that has gone, and two or more that have gone hold the clock while nobody is heard |
| Those outside were hung up for, and a caller gets in | A limit, below |
| One key is out, or as many get in as cannot | A limit |
| The outage outlasts the reserve | A limit |

A replica that was itself stalled learns nothing from the lines that end in its next second. Their parties had good reason to give up on it.

The tests are `the_clock_waits_for_parties_that_cannot_hear_the_judge_while_one_cheater_can`, `the_clock_waits_if_a_proxy_closes_every_line`, `an_outage_is_remembered_through_a_restart_of_every_replica`,
`log_time_still_stands_still_after_all_five_have_restarted_during_an_outage` and their neighbours. The first was an expected failure. As it stood, its history was that of the killed crowd, whose test demands the opposite.
Its parties now say that they cannot hear, as real ones do.

With real processes, all five were killed and started again during a cut of 26 s. Before, log time gained 21 s, and right answers fell. Now it gained 0.5 s, and every promise held.
Dropping all that the five send, but to one cheater, cost 0.8 s before and 0.5 s now, so that run did not show the bug, and only the tests do. The proxy was not run with real processes.
Each test fails with its part of the fix taken out, and so do those of the earlier review.

**Cost.** If the last two or more bonded parties are killed and nobody else is connected, settlement waits until any caller connects, or for the reserve. One party that falls silent and is then killed no longer holds the clock.
A role waits up to 100 ms as it ends, so that its goodbyes go out. Each replica flushes one small file about once a second.

## What no design can remove

Let a set of keys be cut off from time *t*, for a span *d*. Compare two histories:

- **Outage.** The keys are honest. Their packets are lost, or a proxy closes their connections.
- **Walkout.** The keys are cheaters who are about to lose. At *t* they drop their own packets, or close their own connections, in just the same way. They never come back.

Everybody else does the same in both. Until *t + d* each replica receives the same bytes at the same moments, so any judge does the same in both, restarts and all.
In the walkout it must end the games at some time *t + B*, or one cheater keeps a lie pending for ever. So in an outage with *d > B*, honest keys forfeit at *t + B*.
This holds for every set of keys: one, half or all of them. With all of them, the walkout is also the idle market that must settle.

So a design can only choose *B* for each thing that it may see, and whatever it grants the cut-off, it grants to cheaters who stage the same. Here *B* is the allowance, which is four hours by default, and is the operator's to set.
Holding the clock adds the reserve to it, but stops everybody else's games and payments too. So that is kept for when most keys are out.
Were it done for any one key, or for half, every cheater that loses by silence would stop the market, and would drain the reserve before a real outage came. To give those cases longer, raise the allowance.

The brief asks that a server that is cut off during a storm not forfeit. It does not, for as long as its allowance lasts ([promise 17](../../testing/promises.md)). No judge can promise that for a cut of any length.
`the_clock_waits_for_honest_parties_that_are_cut_off_while_as_many_cheaters_get_in` stays as an expected failure that marks this limit.

## A third independent review

**A follower that lagged could hold the clock for parties that it had missed long before.** It forgets absences by its own log time, and the leader took each sounding for news. So one that came back from a partition, or started with an old `attendance` file,
could begin a hold, and keep it up until it had caught up. A sounding now says when its last absence began, and the leader counts from then. `a_follower_that_lags_holds_nothing_for_those_whom_it_missed_long_ago` failed without that.

The rest was read, and not run:

- A damaged file fails its checksum, and a restore needs an empty directory, so no file outlives its log.
- A client gives up a line after 2 s, and says that it is deaf after 1.5 s, so the order that the one-way fix needs holds. The changed test is as strict, and the killed crowd's test still demands the opposite of its old history.
- A crowd that gives up on an overloaded replica, and is killed before it gets in again, stays absent. If it outnumbers the rest, it holds the clock for the reserve, as one whose host lost power always has.
- The argument above holds for every case, since cheaters may walk out at any moment. But its price differs in one: cheaters cannot cause a restart of all five. If that brings a wrong firewall which spares one caller, the clock runs.
  The judge sees the same when one machine with the replicas and most parties is restarted, and only some parties come back. Waiting there would stop that market for the whole reserve.

## A fourth review

It held, with real processes, in one run. Six bonded parties fell silent while their two followers were paused for 6 s. Log time gained 0.8 s after those resumed, and then none,
while the leader was killed and started again, and then each of the two. It went on when the parties came back.

By reading, a follower dates a silence by its own log time. So one whose state is over 3 s behind cannot begin a hold, even for a new silence. Parties leave a follower at 0.6 s of lag, so this touches only those that can reach no other replica, and they have their allowances.

**That is now fixed.** It was not [W28's limit](bug-W28-only-followers.md#what-no-design-can-remove), since such a follower hears its leader. Each echo of a sounding now begins with the leader's log time, and a follower dates and forgets absences by that if its own is earlier.
It is not enough for the leader to date them, as the follower would forget them once it had caught up. An echo is as large as before, and an older leader's says zero, which changes nothing.
`a_follower_that_lags_begins_a_hold_for_a_new_silence` stalls a follower's rules for 6 s of log time before its parties fall silent. It failed without the fix.
