# W4: a query was given up after 10 s, and asked again at the back of the line

**How it showed.** 300 keys with the least stake kept every follower's reads waiting for over 10 s. A restarted server could not read its transcript, and forfeited a right answer
while log time ran. With no attacker, a server on a link of 1 Mbit/s completed none of 32 pages, and lost 1,280.

**Found by** the first survey's review of the honest parties.

**Cause.** The client's fixed timeout, its return to the same follower, and one first-come line for all bonded parties' reads.

**Fix.**

- A query has no timeout. One that is late goes to other replicas too, as in [W2](bug-W2-stuck-line.md), and the first reply counts.
- On a real slow link a long reply also holds up the pulses, and the line would have been dropped as silent after 2 s. So the socket counts the bytes that arrive. While they do,
  the line is kept, and neither a query nor a bulletin on it is given up.
- The judge charges each owner the time that its queries take, and serves the one that has had least (`judge::turns`). A count of queries would not do: a server that polls its account
  would look louder than each of 400 flooders.

**Tests.** adversary `a_server_makes_its_move_though_followers_take_eleven_seconds_over_a_query` and `a_server_that_restarts_in_a_siege_fetches_its_transcripts_over_a_slow_link`;
client `slow_queries_are_never_given_up` and `a_long_reply_that_holds_up_the_pulses`; judge `a_party_with_small_queries_passes_hundreds`.

**Cost.** At most four spare queries for each client. Two readings of the clock for each query at the judge.

**Limits.** A flood still cuts a party that needs many pages to an equal share of each replica, and log time does not wait for reads. Flooders who start together delay a small query by
one round of their pages. The slow link was only simulated, and the flood with real stakes was not repeated.

## An independent review

The flood with real stakes was repeated, over 100,000 answers. With 1,000 stakes asking each follower for pages, a small query never took 15 s, and a challenged server had moved at the first
look, after 1 s. A server that needs many pages was not tried under that flood. The test in `reads.rs` only gained an argument.
