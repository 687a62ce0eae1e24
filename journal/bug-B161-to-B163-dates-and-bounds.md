# B161 to B163: faults that the fixes of dates and bounds made (open)

**Found by** an independent test of [B90](bug-default-date.md)'s and [B37](bug-B37-long-integers-rounded.md)'s fixes. Those stay, since each cured wrong text, and these are refusals.

| Id | How it shows | Cause | A fix that has not been tried |
|---|---|---|---|
| B161 | A keyed stream breaks just before midnight, and its retry just after can end in `diverged` | Nothing is claimed yet, so the retry orders today's prompt, and the first order is claimed first | Taking the date from the log's open order |
| B162 | A paid answer whose `max_tokens` fills the context is refused after midnight, if the date has grown by a token | The length is checked before the purchase is looked up | Looking for a spent purchase before that refusal |
| B163 | `minimum` and `maximum` of `1e19` get a 400, and no output can equal such a bound | A bound from 2^63 to 10^20 that is read as a float moves inwards, since the compiler cannot tell whether it was rounded | Rounding inwards in the gateway, which has the digits |

A request that states its `date` meets neither of the first two.

**Test.** `a_large_bound_that_a_float_holds_exactly_is_inclusive` is expected to fail. The first two have none.
