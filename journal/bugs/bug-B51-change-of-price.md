# B51: a change of price failed waiting requests, and `/health`

**Found by** an independent walk through the manual.

**How it showed.** A full server raised its price from 4 to 5, and 11 to 13 of 16 waiting requests got a 503, though their key's limit was ample. `/health` was 503 for a moment after every change.

**Cause.** What a request had reserved of its key's limit, at the old price, also ruled out every dearer server. And the directory doubted its contact with a server whenever any part of the listing changed.

**Fix.** A reservation rules servers out only if the limit was too short for the dearest. Each order is held to the limit anyway, when it is recorded. Only a new endpoint calls for a new probe.
I rejected reserving at `--max-price`: a key near its limit could then run only a twentieth as many requests at once.

**Cost.** After a rise, an order can take a part of the limit that another request had counted on. That one then gets a 429.

**Tests.** gateway `a_request_that_waits_through_a_rise_in_price_is_served` and `a_server_is_still_held_to_answer_at_a_new_price`.
