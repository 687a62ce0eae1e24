# Receipts under three signatures

Current.

## The problem

A receipt had one replica's signature, so one stolen key made one. The [first cure](../bugs/bug-C2-stolen-key.md#receipts) had the buyer read the claim from a second replica.
An outside trial put that read at 16 of a purchase's 61 ms. Between regions it is three round trips.

## How to gather them

A replica may sign only what it has applied, and a follower learns of a commit half a round trip after the leader. The table is *calculated*, in round trips from the server and back, with every link equally long.
A claim goes to a follower, to spare the leader's processor. The goal is four round trips for a whole purchase.

| Option | Round trips | At 150 ms | Signatures made | Messages added |
|---|--:|--:|---|---|
| One signature, then the buyer's read, as it was | 3 + 3 | 900 ms | 2 a claim | A read for each claim |
| The replica asks two peers once the leader has answered | 4 | 600 | 3 an entry, and up to 5 | Up to 16 an entry |
| Followers send theirs to the leader, which answers with three | 4 | 600 | 5 an entry | 4 an entry |
| The server sends its claim to three replicas | 3 | 450 | 3 to 5 an entry | Each claim three times, and three connections for each server |
| **Every replica sends its signature to every other** | **3.5** | **525** | 5 an entry | 20 an entry, of 104 bytes |

Only the last was built. On the paused clock it takes 2.5 round trips at a follower and 2 at the leader, to which the server's link adds one (judge `a_receipt_takes_two_and_a_half_round_trips`).
To sign on appending would save a round trip, but the receipt's number, price and time are not known then, nor whether the claim is accepted.

| For each purchase, with *n* claims in an entry (*counted*) | Before | Now |
|---|--:|--:|
| Replicas sign | 2 | 5/*n* |
| Replicas verify | 0 | At most 2, and at most 10/*n* |
| The server verifies | 1 | 3, or fewer if its claims share an entry |
| The gateway verifies | 1 | At most 3, and at most 5/*n* if all are its own |

So an idle market pays more for a receipt, and a busy one less. A replica that has not applied the entry yet verifies three. A client remembers each signature, and not each certificate, since different replicas pick different threes.

## Details that mattered

- **The leaf names the server.** The read had also shown who claimed. Without that, one server could pass on another's receipt.
- **The leader sends the path.** The replica that took the claim then needs any three signatures, and not its own. One that is writing a checkpoint delays no receipt.
- **The gathering replica checks its peers' signatures.** Otherwise one thief, by being quickest with a false one, would spoil every receipt.
- **Late signatures are asked for,** after 200 ms and a round trip, and a peer passes on all that it has. A follower that reaches only the leader served claims before, and still does.
- **Nothing is stored.** After 3 s the batch is sent back, and the repeated claim is a leaf of a later entry.
- **A session's credit allows for the extra trip.** At 150 ms the wait would have read as 225 ms of queueing, against a target of 250.
- **A retry has no claim to repeat.** It asks three replicas to sign the receipt as a tree of one leaf, so there is one format.

Receipts that the first release saved still verify with their two signatures. So two stolen keys can forge a file in that format, though no gateway would take one.

## What it gained

[One trip to the judge](one-trip.md) has the runs. By itself it took the median purchase from 56 to 69 ms down to 51, in one run. The median receipt rose from 10 or 11 ms to 13 there, and is 11 or 12 with the server's read gone too.
