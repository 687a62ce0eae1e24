# W1: the clock ran while nobody could reach the judge

## How it showed

- Connections *to* the leader were dropped, and those that it opened still worked. It kept the lead, log time ran, and 45 right answers fell by timeout.
- All five replicas were cut off from the parties, and not from each other. Log time ran, and 20 and 25 right answers fell in two runs.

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

A crowd that falls silent looks exactly like an outage that spares a few cheaters. So these holds draw on a reserve, which [the security notes](../docs/security.md#not-covered) give.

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
The judge sees the same when a crowd is killed, so this stays open. `the_clock_waits_for_parties_that_cannot_hear_the_judge_while_one_cheater_can` is an expected failure. It was not run with real processes.
