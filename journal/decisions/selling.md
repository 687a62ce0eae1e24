# How a server schedules, and what it keeps

Current in outline. What a server starts, and the memory that it reserves, are replaced by [queue-and-growth](queue-and-growth.md).

## Scheduling

Two loads pull in opposite directions. A marketplace at its peak is 2,300 answers a second from
`tiny`, each about a millisecond of one core, sold by 4,000 identities in one process. A real model is
one set of weights that every decoding step must read whole, so what counts is how many runs share
that reading.

| Option | For `tiny` | For a large model |
|---|---|---|
| A thread for each run | Fine, but unbounded | Each run reads the weights for itself, and one buyer gets one core |
| One batch on all threads | Threads meet after every node, and a node is microseconds | Right |
| **Lanes: several batches, each on as many threads as the model can use** | A lane a thread | One lane, or a few on a large machine |

A lane gets a thread for each 16 MiB of weights. That figure is a guess that gives 1 for `tiny`, about
8 for `smollm2` and every core for 7B; it has not been tuned. The first two options were only reasoned
about for `tiny`.

Measured with `cargo bench -p tollgate-server`, on 8 threads, in 2 s trials of the runner alone (no
signatures, sockets or judge). The machine's 32 cores had a load average above 100, so these are lower
bounds, and runs of one layout differ by as much as 1.7 times:

| Answers a second | 1 buyer | 16 | 64 |
|---|---|---|---|
| `tiny`, 105 + 23 tokens, a lane a thread (four runs) | 782 to 924 | 2,463 to 4,899 | 3,269 to 5,520 |
| `smollm2`, 64 + 64 tokens, one lane of 8 (one run) | 5.7 | 10.4 | 12.1 |
| the same, 8 lanes of 1 (one run) | 1.0 | 12.3 | 20.4 |

I expected the wide lane to win throughout. It is 5.7 times better for one buyer and **worse for 64**.
A lane waits for its slowest thread at every node, and on an oversubscribed machine one of eight is
usually off its core, which may be the whole explanation; this needs a quiet machine. If the gap
remains there, a lane should narrow as it fills. Sixteen buyers got 1.8 times one buyer's tokens, short
of the goal of 3, on a mix in which half the positions are prompt and so are batched already.

Later, on a quiet EPYC with the faster engine (`bench/run.py buyers-8 buyers`; output tokens a second, three runs):

| Threads | 1 buyer | 16 buyers | Times |
|---|---|---|---|
| 8, one lane | 455, 442, 409 | 1,237, 1,228, 1,214 | 2.72, 2.78, 2.96 |
| 32, three lanes | 470, 488, 471 | 1,384, 1,419, 1,423 | 2.94, 2.91, 3.02 |

**That misses 3.** The engine before gave about 195 and 735 on eight threads there (3.6 to 4.0 times, without the runner). Sixteen
buyers gained two thirds, and one buyer more than doubled. On eight threads the limit is arithmetic: an output token brings a prompt
token with it, and at the prefill's own rate the two would allow about 1,300. Thirty-two threads should do far better, and were not
profiled. The likely cause is that each lane then decodes five or six runs on ten threads, which is too many runs for
[the way that a lone position goes](kernels-and-threads.md) and too few to pay for handing out every step. That way could be extended to
a few positions, or lanes could narrow as they fill. Neither has been tried.

**There is no queue.** A lane takes a run if it has fewer than 256 and less than 10 s of prompts to
read at the floor speed; otherwise the order is declined with a time to retry. A queue would hide
overload from the one party that can do something about it, the buyer, who has other servers to go to.

**Excerpts are coalesced by time.** By estimate, a signature and its check cost two of `tiny`'s
tokens. Signing "whatever has arrived" is not enough, because an idle signer keeps up and then signs
every token. So a lane reports a run at most every 20 ms: a typical `tiny` answer is one excerpt, and a
model slower than 50 tokens a second still streams each token as it comes.

**Defence comes first at the door.** While the advocate has moves to work out, new orders wait up to a
second and are then declined. Runs already begun go on. Pausing them was considered: their buyers would
turn elsewhere and the work would go unpaid, while sharing the cores costs the defence at most half its
speed, and the floor allows for a quarter.

## Memory

Runs were limited in number and in work, but a lane's 256 could each grow to 4 GiB at 7B. And a finished run
keeps its trace until the receipt, so more piled up while the judge was away. A server that is out of memory
stops defending.

Now sales have a quarter of the memory, counted in positions as [traces in hand](traces.md#traces-in-hand) are,
and apart from those. It is never less than one context, so one order alone always fits. The sale holds the room
and not the lane, since the trace outlives the run. An order that finds none is declined as busy.

| What an order takes (reasoned) | |
|---|---|
| Its length limit, as for its price and collateral | The plainest, and what I set out to do. But a chat's limit is the whole context by default, so 16 GiB would serve 16 chats of `smollm2`, with its memory nearly empty |
| Only what it has used | At 7B a crowd of short prompts would all get in, and most would be stopped halfway |
| **Its prompt and up to 512 tokens, and then more as it grows** | Only a longer answer can be stopped, and only when the budget is full |

A stopped run is declined as busy too. Its buyer tries again or elsewhere, and the stream carries on where it was,
as after a crash. Its tokens count as unpaid, or filling a server would be a way to get them free without limit.

How many runs fit, by arithmetic. A position counts as its row in the committed cache:

| | A position | 8 GiB | 16 GiB | 64 GiB |
|---|---|---|---|---|
| `tiny`, 105 + 23 tokens | 256 bytes | 65,536 | 131,072 | 524,288 |
| `smollm2`, 64 + 64 | 32 KiB | 512 | 1,024 | 4,096 |
| `smollm2`, a chat of 100 with no limit | | 107 | 214 | 856 |
| 7B, the same | 512 KiB | 13 | 13 | 53 |
| 7B, a whole context | | 1 | 1 | 4 |

So `tiny` meets the limit of 32,768 sales first. `smollm2` meets that of 256 runs in a lane of eight threads, or of
64 unlimited chats for one user. Only when many users chat at once, or prompts are long, does memory come first.
The servers that share a process in `tollgate load` are one `Server`, with one budget.

This was tested with a budget of one context on `tiny`, and not run at 7B. Growth is counted as it is reported, some
20 ms late. A server that is kept full lets new orders compete with long answers for room, and may finish few of those.

## What it will not start

Until the claim is in, the server bears the risk, so it makes every check that the judge will make:
signature, manifest, expiry, the user's balance at the length limit, and its own free stake against the
collateral. Asking the judge twice for each order would triple its traffic, so both amounts are kept as
*purses*: the last reading, less the claims since, less what runs under way may take. The judge is asked
only when an estimate seems short, or a user's is 5 s old.

The first version stored each reading as it came. A test that throws 64 orders at a thinly staked
server passed, and then failed on a busy machine. The cause, from reading the code: a reading made
before a claim can arrive after it, and bring the spent credits back. I had thought of that race and
dismissed it as rare. A reading is now charged with every claim that finished while it was out.

No check stops a user from showing one balance to many servers. Each server bounds its loss instead: a
user gets 64 contexts' worth of tokens on trust, and a run that went unpaid keeps using that up for ten
minutes. The bound is for each key with a balance, so many funded keys multiply it.

## What it keeps

The aim was at most 4 bytes a token and 512 an answer until settlement. But from the receipt on, the
judge has the whole transcript, and a server must be able to defend from an empty disk anyway. A second
copy would be a second code path that could never be needed. So the disk holds only claims that are
**finished and not yet acknowledged**: 4 bytes a token and at most 401 more, in a file each.

| Option (reasoned) | Why not |
|---|---|
| Nothing at all | A crash while the judge is away loses the price of everything sold meanwhile |
| The order alone, rerun after a restart | Needs a write for every order, before it is known to be needed |
| Every claim, synced, before sending it | Doubles the receipt time, to insure a few milliseconds |
| **Only a claim unacknowledged after 100 ms, unsynced** | A crash loses at most the last 100 ms of sales, and a power cut what the kernel had not written |

A healthy server therefore writes nothing. A repeated order joins the sale under way; after that it is
simply run again, which gives the same answer and the same receipt, and counts as unpaid against its
user. A cache of finished sales was dropped once buyers learnt to ask the judge before repeating an
order. ([Now](unclaimable-orders.md) such a repeat is declined, and not run.) Finished runs do stay in memory, within the advocate's budget, to spare a replay.
