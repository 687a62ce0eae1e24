# A purchase with one trip to the judge

Current.

## The problem

A purchase read the judge up to three times besides its claim: the gateway for the balance, the server for the balance and the nonce, and the buyer [after the receipt](three-signatures.md).
Each is about three round trips, and the first two came before the first token.

## Who vouches for an order

The server's read keeps it from working for a key with no account, or for a spent nonce. These options were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Read beside the prefill, and hold the tokens back | The first token still waits, unless the prompt takes 450 ms |
| Trust the users whom the server knows | With 4,000 servers it knows few |
| The order carries a balance that a replica has signed | It must be recent, and most users buy seldom, so the gateway would read first. It says nothing of the nonce, and is one more signature to check |
| One limit for all unconfirmed orders | Keys cost nothing, so any stranger could use it up for everybody |
| **A limit for each connection's last paying user** | |

A gateway's connection has such a *sponsor* after its first sale, and only the operator opens accounts. A connection with none gets no advance. A sponsor's limit is as large as one user's trust, a lost advance counts 16 times, and it refills in ten minutes.
Past it, orders wait for the read as before. An advance covers 512 tokens of output. The buyer asks for it, and does not if the balance is short or another server may have the order, so a refusal is still a status and not a broken stream.

At first, connections with no sponsor shared one limit. That gave answers away: of 100 orders by keys with no account, 66 got tokens, 6,481 in all, and the limit refills at every server.
Now a connection's first order waits for a read, and so does the first after two idle minutes. A funded user could still lend its own limit to such keys, which got 6,401 tokens so.
Test: gateway `a_key_with_no_account_gets_no_run_on_a_connection_that_has_had_no_sale`.

So a run on *another* user's advance now sends only a stream's first token, and none if its limit is one. The rest is made meanwhile, and goes out when the read or the claim confirms the order.
The first token and the receipt come as soon as before. The price is a pause after the first token, of at most 20 ms and one read, which is about half a second between regions (reasoned).
A sponsor can still waste its limit of a server's work, and gets one token of each such run. Test: `a_sponsor_cannot_lend_an_answer_to_a_key_with_no_account`.

The read starts after 20 ms. A run that has ended by then is checked by its claim.

The gateway believed a balance for 5 s. One that covers a request 16 times now serves at any age, and is renewed beside the purchase. If reads take over 100 ms, a gateway reads its users' balances as it starts.
The price: a user who has spent an ample balance elsewhere may get the start of one stream and then an error, in place of a 402.

A request with an `Idempotency-Key` still reads two replicas first. Only the judge knows whether another gateway has used the key, and a reused key must be a 422 before any token.

A run's first token used to wait 20 ms for others to share its signature. A streamed order's now goes at once.

## Measured

Release builds by turns on 32 quiet cores of an AMD EPYC. The workload is `market.json` cut to 14 s at 2,300 purchases a second, with no backlog, and before orders had TLS. Each figure is one run, in ms.

| | Purchase p50 | p99 | Receipt p50 | p99 | The worst replica's processor, s |
|---|---|---|---|---|---|
| `4071d756` | 69, 56, 59 | 311, 121, 114 | 11.3, 10.0, 10.7 | 93, 24, 25 | 21.1, 20.1, 20.9 |
| Three signatures, and no read by the buyer | 51 | 115 | 13.3 | 28 | 21.4 |
| And the server's read beside the run | 30 | 102 | 12.6 | 30 | 20.9 |
| **And no read for a run under 20 ms** | **30, 28** | **80, 89** | **11.9, 11.2** | **27, 24** | 20.5, 19.9 |
| Not kept: news of a commit is never held for the next entry | 32 | 101 | 12.0 | 29 | 21.4 |
| Not kept: that, and entries 1, 0.5 or 0 ms apart in place of 2 | 29, 33, 32 | 81, 161, 147 | 11.2, 12.4, 12.3 | 35, 41, 31 | 21.8, 23.2, 23.8 |

A third round is left out, since the host kept the processors waiting for 42 s of it. The kept design then had 46 ms, and three variants 48 to 62.

**Both goals are missed.** They were a quarter of the median purchase, and half of the receipts' p99. I had expected the judge's two timers to be worth 3 or 4 ms. Without them it only makes more entries, and is busier.

With replicas 150 ms apart I ran `regions` cut to 20 servers, 3,000 users and two tokens, with no faults, in the test profile on six crowded cores. With three signatures alone the median purchase took 1,705 ms, of which the receipt was 542.
With this change it took 1,085 (receipt 785) and 720 (receipt 602). **That misses four round trips**, which are 600 ms. The receipt's own 3.5 leave room only on a quiet machine, where it has not been run.
