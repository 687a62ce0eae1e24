# B18: a keyed retry with `seed` -1 got a 422 after an upgrade

**Found** by an independent test of the gateway. The answer had been bought under 4071d756.

**Cause.** That release used -1 as a seed, and later ones draw a random one.

**Fix.** A request keeps its seed as written, which is what an unsalted transcript is held against. Accepting any seed for such a transcript was rejected, since another request would then get its answer.

**Cost.** None.

**Test.** `a_retry_gets_the_answer_of_a_release_that_took_minus_one_for_a_seed`.
