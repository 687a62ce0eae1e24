# B6: a key read and published another's prompt

**Found** by an independent test of the gateway. It took the id from the explorer, and asked a gateway that had not sold the answer.

**Cause.** An answer with no row belonged to whoever asked, if its user had keys of only one name at that moment.

**Fix.** It belongs to nobody. `tollgate answer --key` still reads it with the user's own key, and a keyed retry gives it an owner. A field that grants the right was rejected as a new feature.

**Cost.** `/content` and `/publish` work only where the answer is logged.

**Test.** `no_key_reads_or_publishes_an_answer_whose_owner_the_gateway_does_not_know`.
