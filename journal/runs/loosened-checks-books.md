# The loosened checks of paying once, and K2

The black-box check passed over any purchase with no key whose gateway was wiped, paused or killed, or whose claim came near a hang-up. That hid dozens of double payments in a run of `gateways`.
K2, the double payments that `rush` reported all the same, was never traced.

## What the record now says

At each hang-up, the buyer notes how much of the response had arrived: `nothing`, `part` or `all`. It shuts the socket down, which sends what a close does, and then reads what is there.
If its kernel holds unread bytes, it notes `unread` and closes as before, which sends a reset.

| Excuse | Now | Why |
|---|---|---|
| The gateway lost its cache | Gone | It had kept its books, so it could have known. They now hold a copy of its unfinished purchases |
| The gateway was paused | Gone | A retry [waits for the close](../bugs/bug-W34-retry-overtakes.md) |
| The claim came near a hang-up | Only after `all` or `unread` | After `all`, the gateway has seen the same packets as from a client that read the answer. A reset does not say what was read, and clients that have read everything send one too |
| The gateway was killed | Only within half a second of a hang-up, with the claim made by then | [W42](../bugs/bug-W42-file-gone-at-a-restart.md) |
| Any of these excused the whole purchase | Each hang-up excuses one answer | |

## The change at 8c277308

That commit let `right-stands` and `wrong-falls` hold a short claim against the run at its own limit, and left it out of `pays-once`. The check before it was wrong, since the manual lets a closed stream end its run. So it was not restored.
But the commit also allowed a short claim for a buyer who had received no byte, which hid [B12](../bugs/bug-B12-close-crosses-first-chunk.md). A hang-up after `nothing` now allows none.
In return, `pays-once` leaves out a short claim whose first chunk had arrived unread, which it used to pass over by the excuse of time.

An independent review found that this went too far. Every short claim was left out before the hang-ups were counted, so one hang-up could excuse several of them and a whole answer too, even if it was the last try.
Now a hang-up excuses one answer, short or whole, and the last try excuses none. Three spoiled records in `doctor.py` passed before, and now fail. Real records of `early-ends`, `gateways` and `rush` still pass.

The same review found that another user's API key was tried only at the gateway that had sold the answer. It goes to any live gateway again.

## Runs

These are one run each, of an optimised debug build but for the first, at loads of about 200.

| Scenario and seed | Build | Purchases | Paid twice | After `all` | After a reset | Across a lost cache |
|---|---|--:|--:|--:|--:|--:|
| `gateways` 8 | With no copy | 1,794 | 5 | 1 | 2 | 2 |
| `gateways` 8 | With the first copy | 1,749 | 3 | 1 | 1 | 1 |
| `rush` 424139 | The same | 5,414 | 17 | 3 | 14 | |
| `gateways` 8 | With the note beside the books | 1,656 | 4 | 1 | 3 | 0 |

**What failed.** The first copy left out a purchase whose stream had been closed, since only the cache noted that it might be cut short. One was claimed whole after a wipe, and its retry paid again. The note is now beside the books too.

**K2.** That run of `rush` is the seed that first showed it. Every double payment in it is of the two kinds that [have no cure](../bugs/bug-W22-refused-and-charged.md#what-has-no-cure).

**Cost.** A request with no key makes two more writes to the books, which need no flush of their own. If a peer with other books delivers a purchase and the cache is then lost, the next like request can get that answer again, for nothing.

**Test.** `a_retry_with_no_key_pays_once_at_a_gateway_that_has_lost_its_cache_and_kept_its_books`.
