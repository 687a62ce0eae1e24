# B163: a bound such as `1e19` was taken as exclusive

**Found by** an independent test of [B37](bug-B37-long-integers-rounded.md)'s fix.

**How it showed.** `minimum` and `maximum` of `1e19` got a 400, and no output could equal such a bound.

**Cause.** The compiler moved every bound from 2^63 to 10^20 inwards by one float, since it could not tell whether the bound had been rounded.

**Fix.** The gateway has the digits. It rounds a `minimum` up and a `maximum` down, and the compiler takes each float as exact.

My first version left out `--schema`, which has its own parser, and so brought B37 back there. An independent review of the replaced test saw that. Both now use one reader, and `a_bound_with_more_digits_than_a_float_is_rounded_inwards` tests the flag.

**Cost.** None for a body with no integer beyond 64 bits. A bound of that size that is no float still loses up to 16,384 of its range.

**Tests.** `a_large_bound_that_a_float_holds_exactly_is_inclusive` and gateway `a_bound_with_more_digits_than_a_float_is_rounded_inwards_and_an_exact_one_is_kept`. Both failed before. Together they replace `no_output_passes_a_bound_that_has_more_digits_than_a_float`.
