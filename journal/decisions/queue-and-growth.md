# Orders wait, and a sale reserves as it grows

Current.

## The problem

- 13 of 16 calls of 1,020 + 129 tokens failed on SmolLM2-1.7B. A lane took 10 s of prompts at the floor speed, and one such prompt is 140 s. So it took one at a time, and declined the rest.
- A chat with no `max_tokens` held stake, cap, trust and balance for the whole context. 189 of 200 at once got a 503.

## The queue

| Option, reasoned | Verdict |
|---|---|
| Only the gateway waits | It polls four times a second, in no order, and buyers without our gateway get nothing |
| A long queue at the server | A buyer cannot tell it from a dead server without a new message, and is stuck there while another server is idle |
| **256 orders for 2 s at the server, and then the gateway's** | No timeout or message changes |

The order at the front tries again after 20 ms, and then less often. Room comes from lanes, memory, stake and the cap, and one poll replaces a signal from each.
A lane now takes 10 s of prompts for each of its threads, and a prompt leaves that backlog as it is read. So the next one is there before the last batch of this one.

A prompt was already read in pieces, one with each decoding step. I had expected to build that. [Smaller pieces](../runs/selling-roofline.md) gained no throughput.

## Growth

A run holds the server's memory, stake, cap and trust for 512 tokens past its output, and asks for more when half of that is used. It holds a small balance 64 tokens ahead, and an ample one for its whole limit.
The runner waits at the last covered token, so it never makes one that could not be claimed. While a run cannot grow, new orders wait. After 5 s of log time it is given up.

| Option, reasoned | Verdict |
|---|---|
| 64 tokens ahead for everything | A crowd all gets in on the last of the stake, and most of it is stopped halfway. `tiny` would also stall every 2 ms |
| Admit an order if the balance covers its start | Only the buyer can shorten an order. One who never does gets a run that cannot be claimed, and keeps its credits. So the whole balance must still cover the order's limit |

**What it costs.** A run of over 512 tokens can now fail for stake halfway, where it was declined at the start. Its buyer pays nothing, and the tokens count against its trust.
A stalled run holds new orders back for as long as it lasts.

**What failed.** The first version made a run wait at its own length limit, and took all of a 64-token stretch of the balance or none, so a chat could not spend its last credits. Two existing tests caught both.

## Memory

Sales had a quarter of the lesser of the device's and the host's memory. On a device they now get what games, the cache and prefixes leave, less a sixteenth. That is 2.4 times as much where the host is as large as the device (calculated; not run on a GPU).
If the device fails, the host finishes four of those runs at a time.
