# Mistyped keys

Current.

**The problem.** `operator issue` funded any 64 digits, even all zeros, and printed only the first 16. Nobody can spend those credits. Worse, `admit --remove` with a typing error reported success, and left the real key reading prompts.

| Option | Catches | Cost |
|---|---|---|
| Check that the key is a point on the curve | 1 error in 2 | None |
| **Check that it is in the subgroup of prime order, and is not the identity** | 15 in 16, and every key of small order | One multiplication |
| A checksum in a longer key, or in its letters' case | All | Scripts match 64 small hexadecimal digits, and old keys have no checksum, so plain keys would still have to pass |
| Draw new keys until their hash ends in 16 zero bits | All, for new keys | A second for each key, and again old keys must pass |
| Fund only keys that have signed something | All | A newcomer can send nothing before it has credits |

We took the second, and the three commands print the whole key. The removal of a key that has rights is never refused, so an earlier mistake can be undone.

**What is left.** One error in 16 is another valid key. The first error that we typed into the test was one of those. Its credits are stranded, and the operator issues them again to the right key.
