# W42: a gateway that was paused and then stopped forgot purchases that nobody had received

**Fixed** by [keyless-retries](../decisions/keyless-retries.md). An answer is marked as sent, with a flush, before its first byte, so no kill can offer it again. A kill just after that mark costs the retry a second payment. The test is `a_sample_is_sent_for_good_though_the_power_fails_as_its_first_byte_is_written`. The rest is history.

Fixed, but for a kill within a round trip of a crossing close.

**How it showed.** A busy gateway was paused, its clients with no key gave up, and it got SIGTERM and SIGCONT, as from `systemctl restart`. In 7 of 180 such restarts, retries at the next process paid again, 21 times in all. With SIGKILL none did.

**Found by** a tester of the clients, on real processes.

**The cause,** by reading. On waking, it wrote a response to a connection that had closed, and removed the purchase's file. It then [noticed the loss](bug-W22-refused-and-charged.md#a-close-that-crosses-the-last-write),
and began to write the file again. But the process ended first.

**The fix.** If the client has hung up by the last write, or the gateway is stopping, the file stays until the response is known to have arrived. A gateway that is stopping also waits for that to be known.

**Test.** gateway `a_retry_with_no_key_pays_once_though_its_clients_close_crossed_the_last_write` now also requires that the file never went. A client with a tiny receive buffer stands in for a network with delay in two more:
gateway `a_gateway_that_is_stopping_keeps_a_purchase_until_its_response_is_known_to_have_arrived` and listener `a_listener_that_stops_waits_for_the_fate_of_its_last_responses`. Each fails without its part of the fix.

**What it cost.** A role with an HTTP port takes 20 ms longer to stop, and a gateway up to two seconds. A response with no key makes one more system call.

**The limit.** If a close is still on its way at the last write, the file goes, and comes back a round trip later. A kill in that time loses it.
`a_retry_with_no_key_pays_once_though_its_gateway_was_killed_as_a_close_crossed` is marked as expected to fail.

That has no cure. A gateway that is killed with a response unacknowledged has seen the same of a client that has closed as of one that is reading it. Its kernel goes on to deliver it, and tells no later process how that ended.
The first client needs the file, and the second's next request needs it gone. To keep every file until its bytes are acknowledged would favour the rare client over the usual one,
which would then get an answer twice after a kill.

**A tester's attack.** Nobody paid twice in 210 restarts with the fix. A fourth run was spoiled when [a gateway vanished](../runs/twelfth-check.md#not-traced).
