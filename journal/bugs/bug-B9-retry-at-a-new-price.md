# B9: after a change of price, a retry could not end its sale

**Found by** an independent walk through the manual.

**How it showed.** A gateway was killed in mid-sale, the server changed its price, and the retry joined the sale. It paid for 45,000 tokens, though its stop string ended at 30,000.

**Cause.** The retry signed its shorter order at the new price. The server wanted the sale's own terms, and dropped it silently.

**Fix.** A stop string [needs no second call](bug-B8-stall-at-a-stop-string.md). For hang-ups and last credits, a server now tells a buyer who joins a sale which order it began with
(`Delivery::Joined`). The buyer checks its own signature on that, and signs permits for it. The same covers a retry with another expiry, audit or lowered limit. An order with
other stop strings no longer joins.

I rejected taking a permit at any price that the server accepts. A rise would then raise the bill, and the sale's stake was set aside for the old price.

**What failed.** My first version passed its test, which has no sockets, and broke every join between real processes: the gRPC client took the new message for a sale's last. The case that
first showed the bug caught that, and wire `stop_strings_reach_the_server_and_a_sale_goes_on_after_its_buyer_has_joined_it` now does.

**Cost.** One more kind of delivery on the wire.

**Test.** gateway `a_retry_at_a_new_price_can_end_the_sale_that_it_joins_and_pays_the_old_one`.
