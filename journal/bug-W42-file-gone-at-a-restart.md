# W42: a gateway that was paused and then stopped forgot purchases that nobody had received

Fixed.

**How it showed.** A busy gateway was paused, its clients with no key gave up, and it got SIGTERM and SIGCONT, as from `systemctl restart`. In 7 of 180 such restarts, retries at the next process paid again, 21 times in all. With SIGKILL none did.

**Found by** a tester of the clients, on real processes.

**The cause,** by reading. On waking, it wrote a response to a connection that had closed, and removed the purchase's file. It then [noticed the loss](bug-W22-refused-and-charged.md#a-close-that-crosses-the-last-write),
and began to write the file again. But the process ended first.

**The fix.** If the client has hung up by the last write, or the gateway is stopping, the file stays until the response is known to have arrived. A gateway that is stopping also waits for that to be known.

**Test.** gateway `a_retry_with_no_key_pays_once_though_its_clients_close_crossed_the_last_write` now also requires that the file never went. No test fails without the part for a gateway that is stopping, which needs a network with delay.

**What it cost.** A role with an HTTP port takes 20 ms longer to stop, and a gateway up to two seconds. A response with no key makes one more system call.

**The limit,** by reading. If a close is still on its way at the last write, the file goes, and comes back a round trip later. A kill in that time loses it. To keep every file until its bytes are acknowledged would
give more delivered answers out again after each kill, and was not built.

**A tester's attack.** Nobody paid twice in 210 restarts with the fix. A fourth run was spoiled when [a gateway vanished](twelfth-check.md#not-traced).
