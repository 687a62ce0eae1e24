# N9: what is left of X45 (open)

**Found by** the work on [X45](bug-X45-idle-and-full.md) and on [long batches](speed-of-long-batches.md), which list the cases.

**How it shows.** An order with no length limit that outgrows a server's stake or speed is refused only in mid-output. A server whose speed has risen keeps a long or steered order out until a window after
its last sale. The 422 `order_too_large` rests on one measurement. Many very short pending answers keep a server's speed from rising, and one that a dispute keeps open drops out of the shortfalls early.

**Cause** of the first: such a run takes its room as it grows. To take all at once would keep a server with a small stake from selling any default chat. No fix was tried for the others.

The gateway could order again at the length that the server reached, and end in `length`. Any server could then choose where an answer ends and be paid, as in [B72](bug-B72-stopped-short-and-paid.md), so that was not built.

**Test.** gateway `an_order_with_no_limit_is_served_or_else_refused_before_any_token`, which is expected to fail. It shows the first case only.
