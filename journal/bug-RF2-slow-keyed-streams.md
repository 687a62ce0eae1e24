# RF2: keyed streams seemed slow under load (open)

**Found by** [the fleet's runs](real-fleet.md): a median 16.5 s to the first token, against 0.5 s for a whole purchase.

**State.** An independent test under load found the measurement flawed. Every eighth purchase is streamed, and purchases are dealt in turn to eight gateways, so one gateway had all the streams.
At one gateway with 300 clients, that test measured 1.42 s to the first byte for plain calls, and 1.13 s for keyed streams. Why the one gateway fell behind is unknown, and the fleet has not been run again.

**Test.** None, since no fault of the product has been shown.
