# B66: an idle gateway stayed healthy with no server

**Found by** an independent test of the clients.

**How it showed.** `/health` and `/readyz` still gave 200, 90 s after the only server had died.

**Cause.** A server that had answered once was held to answer until an order failed.

**Fix.** With no order in flight and no word from any server for 30 s, the gateway probes one. After 35 s it probes all. A server still counts as answering while it is probed.
I rejected probing every server by the clock, which in a market of thousands would keep a connection to each busy.

**Cost.** One probe in 30 s from an idle gateway.

**Test.** gateway `an_idle_gateway_checks_on_one_server_and_so_learns_when_all_have_gone`.
