# B33: a schema escaped the deadline of 2 s

**Found by** an independent test of the gateway's guards.

**How it showed.** `uniqueItems` with `minItems: 9` over eight long constants computed for minutes, and held up the user's other keys.

**Cause.** Each constant was spelt 128 times towards a dead state. That added no state, so the limit on size never fired, and nothing on the way looked at the deadline.

**Fix.** A constant that leads nowhere is not spelt, and every constant pays steps for its length. The deadline is also looked at in three places that had no check: between a pattern's look-aheads, while a pattern reads a long text, and between tools. See [B32](bug-B32-requests-that-exhaust-memory.md).

Work also went on after its client had left: 2 s for a schema, and for each run of a file's template 2 s and one more for each 80 KB of chat. A request now holds a `Waiter` of the crate `cancel`. Once that is dropped, the schema's deadline has passed, the template's process is killed, and no other is started.

**Rejected.** Passing a flag down as an argument. Every function of the tokenizer that renders would have taken it, for one caller.

**Cost.** A thread for each run of a file's template. Parsing and tokenizing, which take time in proportion to the body, are not interrupted.

**Tests.** `long_constants_in_a_set_that_can_never_be_complete`, which the kernel ended after 8 s of processor time before. `compiling_gives_up_once_nobody_waits` and `a_template_that_nobody_waits_for_is_stopped`.
