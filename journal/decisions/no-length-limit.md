# Chats with no length limit

Its reserving of a whole context is replaced by [queue-and-growth](queue-and-growth.md). The queue at the gateway is current.

## The problem

Most chats name no `max_tokens`, so their limit is the whole context, and the server sets aside for all of it. On smollm2 with a prompt of 40 tokens, at 10 floors:

| Output | Price | Collateral |
|--:|--:|--:|
| 8 | 240 | 30,616 |
| 512 | 5,280 | 632,561 |
| 8,150 | 81,660 | 10,620,163 |

So a crowd filled the server at once, and a user with 50,000 credits could not buy a greeting. 200 short chats at once, on one server and 8 shared cores, one run each:

| | Served | 503 | Median, and slowest |
|---|--:|--:|---|
| `4071d756` | 12 | 188 | |
| With the queue (a build with debug assertions) | 200 | 0 | 5.3 s, 10.0 s |

## Reserving as the output grows: not built

That was the plan. But a run that cannot get its next reservation has no good end. The server can drop it, which is a run that it accepted and cannot claim. It can wait, but stake
comes free only when answers settle, days later. Or the order is shortened, and the user gets half an answer because of the server's purse. Keeping one whole reservation spare for all runs to share,
as a banker's algorithm would, fails too: a run that finishes does not give its stake back.

So the server still sets aside for the whole limit. The price is that a server which has less than one longest answer's worth of stake or cap left turns such chats away, though they would have fitted. The 503 now says so.

## The queue

It is at the gateway. A server's queue would tie an order to one server while another had room, and would hold strangers' prompts in its memory.

My first idea was to retry any refusal for longer. Then a server with no stake would keep each request for two minutes before the same 503. So a server now says why it is busy, and only
"this would fit if my other sales were over" is waited for. Each user has a line, and its first 16 send orders, each until its first token. With one at a time, a long prefill would hold up the line.

A lying server can keep a request waiting for the two minutes. Every round still tries the other servers.

## Memory

A queue refills every place the moment that it is free. Runs have room for 512 tokens at the start, and one that finds no more is stopped, so a queue would have starved every long answer.
A run now asks for 256 more positions while it still has 256 left, and no new order gets room while a run is asking.

## A small balance

The gateway could lower the default limit to what the balance covers. But the limit is in the answer's id, and the balance has changed by the time of a retry, which would then look like another request.
A [shortened order](ending-early.md) keeps the id of the whole context, so the buyer sends one of those, once the judge has confirmed a server's word that the credits are short.

An answer that ends there says `length`. A retry cannot tell it from one that was cut by a hang-up. It gets such an answer only if the balance could not pay for it again.
