# N9: what is left of X45 (partly open)

[A speed for each claim](../decisions/a-speed-for-each-claim.md) has since fixed what "What stays open" describes, and its expected failure passes. One thing is left: a server that measures itself too slow for an order can refuse it in mid-output. The gateway's `a_chat_with_no_limit_ends_with_a_receipt_though_its_server_is_slow_late` shows that, and is expected to fail.

**Found by** the work on [X45](bug-X45-idle-and-full.md) and on [long batches](../decisions/speed-of-long-batches.md).

**How it showed.** A chat with no length limit that outgrew its server's stake or speed ended in `order_too_large` in mid-output, unpaid.

**Cause.** Such a run takes its room as it grows. To take all at once would keep a server with a small stake from selling any default chat.

**Fix.** If every server that was tried says so, the gateway orders again at the length that the best of them reached, and the answer ends in `length`.
That had been rejected, since any server could then [stop short and be paid](bug-B72-stopped-short-and-paid.md). But stakes and declared speeds are public. The gateway believes a server only if the judge would refuse its claim of 512 tokens more.

**Cost.** The server makes that answer twice. One that has declared less speed than it has can end an answer at that speed's cap.

**Tests.** gateway `a_stream_with_no_limit_ends_with_a_receipt_where_no_server_can_back_more`, which failed before, and `a_server_that_only_says_that_it_can_back_no_more`.

## What stays open

A server whose speed has risen keeps a long or steered order out until a window after its last sale. Many very short pending answers keep its speed from rising.
No server can mend that by itself. One declared speed sets the deadlines of all its answers, and the judge lowers none while any is pending. To sell an answer that it cannot replay at that speed would risk a forfeit.
The judge would have to keep a speed for each answer, which was not tried.

[A later check](../runs/twenty-first-check.md) met this on starved cores: steered orders of 400 tokens waited up to 242 s while short ones sold. That was not traced, and is put down to N9 from reading the code. With a window under a minute some answer is always about to settle, so the server says that it is full of other orders, and logs nothing.

[The next check](../runs/twenty-second-check.md#what-broke) met it on cores that were not starved, in both runs of `run.py --scenario flipped-bits --seed 333494`. Four orders of 400 tokens waited 63 to 83 s. Three were sold within half a second after their server's last pending answer was settled.

| Way out, none built | What it costs |
|---|---|
| The server stops selling until nothing is pending | One long order from anybody would stop it for a whole window |
| It never declares more than its slowest work allows | It opens at a quarter of that rate already. It rises only because its load needs that, so this would cap its ordinary sales |
| **A claim states a factor, a power of two, by which its server's moves are slower** | The sound one. The factor multiplies the answer's `worst_moves` for its server, the computing in `Effort`, and the time in `Quote`. The cap then still bounds every deadline, and fees and collateral pay for the delay. It changes the signed claim, the answer's row, and every caller of `Quote` |

The 422 `order_too_large` also rests on the server's last measurement. If that alone is the reason, the judge cannot confirm it, so it can still come in mid-output.

gateway `a_server_whose_speed_has_risen_takes_a_long_order_while_an_answer_is_pending` is expected to fail.

**A batch of short prompts can still stop a server for part of each window.** It has been [seen on shared cores](../runs/fresh-seeds-and-the-manual.md#outside-cases), and its cause is from reading the code. Many short orders are sold in one reading of the weights, but each would be defended by itself, so their load grows faster than the server's declared speed allows. That is at most half of its rate by the wall clock, which on shared cores is far below its rate by processor time: one start on a very busy machine measured 46 floors and would declare 1. To declare more would risk a forfeit. The cure is to defend short answers in batches, or to keep a speed for each answer.

With a speed for each claim, the outside check's `flipped-bits` held on seed 333494 and `early-ends` on seed 219587. Each was run once, at a load of over 200.
