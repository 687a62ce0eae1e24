# Several requests under one purchase

Current. It adds to [keyless-retries](keyless-retries.md).

## The problem

Requests share a purchase through an `Idempotency-Key` or a body, and the judge pays only the first claim for a nonce. Each request ran its own state machine, chose its own server and knew only its own stream. That was sound while all of a payer's requests were its own. With customers' keys it was not: an independent test read 18,000 characters for 4 credits, and left the payer banned at both servers ([F36 to F38](../bugs/bug-F36-F38-several-orders-under-one-purchase.md)).

## The options

Only the last was built. The others were reasoned, and have no numbers.

| Option | Its gain | Why not |
|---|---|---|
| Look for a rival in every record, and pass a floor to the last closer | Two small patches, which pass the three scripts | Like requests would still run at two servers. One run goes unpaid, and counts against the payer for ten minutes, so a customer could still have its payer refused |
| One request drives a purchase, and the others wait for its claim | The simplest rule | A stream's retry would get no token until the whole answer is claimed. A paused gateway would need a takeover, and the takeover needs these rules anyway |
| Share one state machine among the requests of a process | One copy of the evidence | Does nothing between gateways |
| **Admit each order in the transaction that records it** | | |

`books/visits.rs` has a row for each try's latest order, and three rules: one answer on one set of terms, one server at a time, and no end before a token that any try may have streamed.

An honest server already joins a second order for an answer to its sale, and ends a run only where it stands. So with one server, no permit can bill less than was made, whoever signs it. The third rule is then needed only after that server has failed.

## Smaller decisions

- **A failure frees all the tries at that server, and a decline only its own.** My first design held a try to a server for as long as any other was there. On paper, a client that retries every 5 s then keeps its purchase at a hung server for ever, since each try waits 10 s.
- **A row for each try, and not a column on the purchase.** With a column, a try that is declined clears it just after another has been let in.
- **The floor is what was saved as evidence, and not what was streamed.** That is written before each token goes out, so a killed gateway loses none of it. It can be above what any reader got, but never above what a server made. A try's own floor is still its own stream.
- **The floor is read when an order is recorded, and not at a hang-up.** A permit must not wait for the books. Later tokens of other tries come from the same sale, and are billed in any case.
- **The stop rule is among the terms.** Five stop strings in another order give the same id and another rule. The server would not join the two, and the second would go elsewhere.
- **A request whose key has bought another answer orders nothing.** It used to learn that from a server, which holds each such order against the payer as 512 unpaid tokens.
- **At most 64 tries follow one sale.** Each record reads the rows of the others.
- **A gateway whose lease has lapsed holds nobody.** Its run may then be made twice, which takes a fault and not a customer.

## What it costs

Each order's record has one more query and one more insert. Each save of a stream's evidence has one more update, and each order that ends with no receipt one more write. A customer's order also reads its key's row. None of this was timed.

A client that changes its request under the same key, after an order has failed, gets a 503 until that order has expired. The API's reference already said so.

## What is left

If a link to a server fails for one gateway and not for another, two tries can run at two servers. The one that moved has the floor of that moment. Gateways with other books know nothing of each other's orders, but a customer's key is in only one set of books.
