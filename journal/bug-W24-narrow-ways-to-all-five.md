# W24: the clock runs while no large packet gets from the parties to any replica

This is open.

## How it showed

For 25 s, packets of over 1,280 bytes were lost from every party to all five replicas, as behind one router with a wrong MTU. The allowance was 10 s. Log time gained 22.6 s, and right answers fell by timeout.

## Cause

The judge [holds the clock for parties that fall silent](bug-W1-deaf-leader.md). A large batch blocks its connection, which does fall silent. But its party has other connections, and dials more, and their handshakes and pings are small. So it counts as present.

## What would fix it

No fix has been tried. The judge cannot make a party send anything large, since the answer to an HTTP/2 ping is eight bytes.
Parties would have to pad something at a steady rate, as followers pad their soundings, and only that would count as presence. That changes the parties' protocol.

## Test

`log_time_stands_still_while_no_large_packet_gets_from_a_party_to_any_replica` is expected to fail.
