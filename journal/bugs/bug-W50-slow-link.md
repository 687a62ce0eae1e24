# W50: a party with a round trip over a second could never connect

**Fixed.**

**Found by** a tester of the core.

**How it showed.** A server's round trip to the replicas was 1.1 s. It won every game on its open connection. After one restart, of its follower or of itself, it never got in again, and 18 to 21 right answers fell in each of three runs.

**Cause.** A call takes two round trips, and each was given up after 2 s.

**Fix.** The oldest such call to each replica goes on in the background for 10 s more, and is used if no quicker one succeeds. A line's first pulse may be as late as its call was slow.
A longer limit on every call would have slowed the return after a cut, since TCP waits ever longer between its tries.

**Test.** client `a_party_on_a_slow_link_connects` has round trips of 1.1 and 3 s, and fails without the fix.

**Cost.** A party with no sound line may have two calls to a replica under way, in place of one. A replica allows a handshake 10 s, so a round trip must still be under about 5 s.

## A tester's attack

The first cases held, in three runs. But when every party's round trip rose to 2.5 s, right answers still fell: 16 to 19 in each of three runs, against 32 in one before the fix.
An old connection that [spoke again](bug-W47-given-up-line.md) was allowed only 2 s for its first pulse, since it had once been quick to make. It is now allowed twice as long as its last pulse took, up to 10 s.
`a_party_takes_up_its_old_line_again_though_its_link_has_become_slow` fails without that, and the tester's scenario then held, in one run.
That tester's relay was unsteady on a busy machine. With a steady one, and before this mend, no right answer fell in seven runs at 2 to 3 s.

**A sudden slowing still costs time.** A line is given up after 2 s of silence, and work on it is sent again. In those runs a server spent 4.4 to 7.5 s of its allowance, as in a short cut.
A gateway whose round trip is 1.1 s made 10 purchases in 50 s, against 42 at 0.8 s.

## A second tester's attack

A party with one sound line dropped every slow call, so on such a link it never got a second. A buyer needs a second replica's word before it delivers. In one run at 1.2 s, 50 purchases of 50 got 503, and 21 of them were claimed.
`verify --challenge` failed in eight tries of nine. A slow call or a silent connection is now kept for as long as the plan wants a line to that replica. `a_party_on_a_slow_link_gets_a_second_replicas_word` fails without that.
So a party that is served may also have two calls under way to a replica that it wants.

That tester also found [W54](bug-W54-start-on-a-slow-link.md) and [W55](bug-W55-doubt-on-a-slow-link.md).

## A third tester's attack

The gateway held: at 1.2 and 1.5 s it served 50 purchases of 50, the slowest in 8.1 s. `verify --challenge` won every game up to 1.5 s. At 1.7 and 2.5 s it gave up in five tries of six, before anything was at risk.

**Cause.** A command waited 15 s for two replicas' word. That is two connections in a row, and a read after each.

**Fix.** `verify` and `answer` wait 15 s for their first connection. Two replicas' word then gets 15 s, and twice the time that this connection took. So a judge that is out of reach is given up as soon as before.
To give that time to the first such read alone was not enough, since the second line may be closed again before the transcript is read.

**Test.** tollgate `a_buyer_on_a_slow_link_gets_two_replicas_word_of_an_answer_and_its_transcript` has round trips of 1.7, 2.5 and 4 s, and fails without the fix.

**The tester's case again.** It won two games of two at 1.7 s, and five of five at 2.5 s, in about 100 s each. Two of those five commands were ended by the script's limit of 100 s, after the verdict.
In one run at 2.5 s with half of the fix, the command won its game, and then gave up waiting for its unstaking. It said that the credits might still be staked.

## The wait for the unstaking

That came again in one try of three at 2.5 s, and in two of three at 3.5 s. In the third the last read ran out.

**Cause.** A replica ends the connections of a key that is no longer bonded, since they lose their seats. So a command that takes back all its stake can lose the outcome with them.
It then needs a new connection, and sends the act again. That is five round trips and up to 2.5 s, and it waited for 15 s.

**Fix.** A client now knows its last round trip, and a wait can count those (`Client::within`). Every wait of a command for its client is 15 s and ten round trips. That replaces the longer wait for two replicas' word.
A judge that has never answered is still given up after 15 s. The real command then ended well in four tries of four, at 2.5 and 3.5 s.

**Its neighbours** had the same fault, by reading.

| Wait | What a slow link did | It now also gets |
|---|---|---|
| 2 s for a watcher that stops to leave its seat | From 2 s the act was never sent, and the seat's bond was at risk | Four round trips |
| 2 s for a third replica's word, when two differ | From 2 s it asked for ever, if one replica lied | Six |
| 2 s to hear what a party that stops leaves open | It warned of no word from the judge | Three |
| 3 s for a visit to a replica | From 1 s a party reported that it reached none | Three |

**Tests.** tollgate `an_unstaking_on_a_slow_link_outlasts_the_loss_of_its_connection`, `a_command_gets_its_first_reply_on_the_slowest_link_that_connects`, `a_watcher_that_stops_on_a_slow_link_leaves_its_seat`
and `a_replica_at_the_end_of_a_slow_link_counts_as_reached`, and client `a_party_on_a_slow_link_gets_a_third_replicas_word_when_two_differ`. Each fails without the fix.

**Cost.** If the judge goes away on such a link, a command says so up to 50 s later, and a watcher stops up to 20 s later. A replica that was paused as its line was measured counts as a slow link.

**Left as they are.** These waits are fixed too, by reading, and only refuse or delay. `operator status` and `wait` give a replica 2 s, which is too little from a round trip of 1 s. Commands on the peers' port wait for 15 s.
A server turns an order away as busy if a read takes 3 s. A mirror gives a connection to a replica 5 s. A party's first visits can still fail, before its client has measured the link.
