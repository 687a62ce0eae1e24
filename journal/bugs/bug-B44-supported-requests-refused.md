# B44: supported requests got a 400

**Found by** an independent test of the gateway.

**How it showed.** The agent loop of Anthropic's SDK failed on its first request. `multipleOf: 0.5` from 0 to 5 was refused for leaving over 1,000 values, and `multipleOf: 0.1` dropped 0.3 from an `enum`.

**Cause.** The SDK sends `thread`, and goes on without one only on a certain error code. The compiler listed only whole steps, and divided floats.

**Fix.** The refusal of `thread` has that code. Multiples are reckoned in decimals (`crates/constraints/src/json/multiples.rs`).

**Rejected.** Accepting `thread`. The SDK would then send only new messages, and the gateway keeps no history.

**Cost.** That loop spends one refused request, which is free.

**Tests.** `anthropics_sdk_is_told_to_go_on_without_a_thread` and `a_multiple_is_reckoned_in_decimals`. Both failed before.
