# B127: offers could have a gateway scan public addresses (partly open)

**Found by** reading. The list of attacks admitted it, and a review of that called it a bug.

**How it showed.** A new offer is probed at once, at every address that its name has. So one stake could send each gateway to other public addresses and ports every two seconds.

**Fix.** A buyer dials at most 16 addresses in ten minutes for one server's key, besides those at which that key then answers. It may dial those 16 again at any time, so a server that restarts is found as soon as before.

I first wrote a limit on handshakes that met another key. That missed closed and silent ports, and would have kept an honest server out for a minute after its proxy had misbehaved.

**What stays open.** Each stake can still aim those 16 handshakes, also at the gateway's own public address. A buyer cannot learn whose an address is without dialling it, and a server may share its gateway's host.
No rule removes the first handshake. A new honest offer and one that names a stranger's address look alike until it is dialled, so a buyer dials both or neither.
A record in the DNS proves only who owns a name. To have the judge dial first would aim the judge instead.

**Test.** wire `one_key_sends_a_buyer_to_only_a_few_ports_that_are_not_its_own`, on loopback. `an_offer_sends_a_buyer_to_no_port_that_is_not_its_servers` is expected to fail.
