# G12, G13 and G14: a slow link, and nearly full disks

An independent test of `36a35853` found all three. The figures and the causes are that test's. None is fixed, and no fix has been tried.

## G12: a snapshot never crosses a link of 2 Mbit/s

**How it showed.** A state of 3 MiB needs 13 s on that link. After 75 s the replica had received 17.7 MiB and installed nothing. At 4 Mbit/s it arrives. A loss of 10% each way on a fast link did the same, in one run.

**Cause.** Each end of a connection between replicas sends an HTTP/2 ping, and hangs up if the answer takes 3 s (`host/os/route.rs`). The ping waits behind the snapshot's bytes in the socket. The snapshot then begins again at its first row.

**What to try.** Count any bytes that arrive or are acknowledged as life, as the parties' lines do, and set `TCP_NOTSENT_LOWAT`.

**No test.** It needs real sockets behind a shaped link, since the simulator's links have no pings.

## G13: on nearly full disks a siege stops all five replicas

**How it showed.** Each replica had 520 MiB free, and 150,000 games were opened. Claims waited, as promised. The games took the rest, and all five stopped with "No space left on device", in 2 runs of 2. No verdict was wrong.

**Cause.** The reserve of 512 MiB holds back only claims. The log alone may grow by that much, and the rows of open disputes come on top. 400,000 games need about 1.6 GB.

**What to try.** Let the reserve grow with the log's unused retention and the open games. When room is short, have new challenges wait, with log time held.

**Expected to fail:** judge `no_game_is_opened_on_disks_that_are_all_but_full`. It shows that challenges are still taken, and does not fill a disk.

## G14: while claims wait for disk, servers give answers away

**How it showed.** The server said that it was ready, streamed whole answers, and could not claim them. The orders expired unpaid. After a restart it stayed at `starting` for as long as the disks were short.

**Cause.** The refusal is a plain `Busy`, which the client repeats for ever. It comes before the rules, so an expired claim is never told so.

**What to try.** Give the refusal a cause, on which a server declines orders and says why. Bound the filing by the order's expiry.

**Expected to fail:** judge `a_claim_that_waits_for_room_is_told_why`. It shows the refusal, and runs no server.
