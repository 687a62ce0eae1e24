# B33: a schema escaped the deadline of 2 s

**Found by** an independent test of the gateway's guards.

**How it showed.** `uniqueItems` with `minItems: 9` over eight long constants computed for minutes, and held up the user's other keys.

**Cause.** Each constant was spelt 128 times towards a dead state. That added no state, so the limit on size never fired, and nothing on the way looked at the deadline.

**Fix.** A constant that leads nowhere is not spelt, and every constant pays steps for its length. The deadline is also looked at in three places that had no check: between a pattern's look-aheads, while a pattern reads a long text, and between tools. See [B32](bug-B32-requests-that-exhaust-memory.md).

**Cost.** None.

**What is left.** Work still goes on after its client has left, within its limits: 2 s for a schema, and for each run of a file's template 2 s and one more for each 80 KB of chat.

**Test.** `long_constants_in_a_set_that_can_never_be_complete`, which the kernel ended after 8 s of processor time before.
