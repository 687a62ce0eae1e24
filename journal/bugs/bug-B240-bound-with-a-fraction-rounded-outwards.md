# B240: a large bound with a fraction or an exponent was rounded outwards

**Found by** an independent test of the fix for [B163](bug-B163-large-bound-taken-as-exclusive.md), which caused it.

**How it showed.** With bounds beyond 64 bits that were written with `.0`, outputs lay outside 4 of 40 ranges.

**Cause.** The compiler takes each float as exact, and the gateway rounded only integer literals inwards. Smaller bounds had the same fault: a `minimum` of `9007199254740993.0` let in 9007199254740992.

**Fix.** The gateway compares the digits of any bound with its nearest float, if that float is whole, and moves one that lies outside. `1e19` is a float, so it stays inclusive. A member called `minimum` inside a `const` or an `enum` is left alone, and a template still gets the nearest float.

**Rejected,** by reasoning. To move floats that are not whole too. Some JSON writers print 0.1 as `0.10000000000000001`, and their ranges would lose their ends.

**Cost.** A body is scanned once more, and one with such a number is parsed up to three times. A range that holds no float gets a 400, as it does when written with integers.

**Tests.** `a_bound_with_a_fraction_or_an_exponent_lets_in_no_whole_number_beyond_it`, which failed before, and `a_template_gets_a_bound_with_a_fraction_as_the_nearest_float`.
