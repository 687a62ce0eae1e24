# Who may read a prompt

Current. The step proofs and contradictions that still leaked are now [sealed-evidence](sealed-evidence.md).

## The problem

Anyone with the cluster file, or the explorer's address, could read every prompt. `tollgate answer`, run in a directory with nothing but `cluster.toml`, printed one.
Taking the tokens [out of the log](claim-split.md) and [salting their hashes](salt.md) leaves three ways in: the judge's query, the mirror's archive, and the gateway.

## At the judge

A connection's ticket already proves a key. The rules screen each query for transcripts against that key, so all replicas agree, and a removal is linearizable.

| Question | Chosen | Rejected, and why |
|---|---|---|
| May a stranger challenge or volunteer? | No. Only a key that may read the answer | Yes, but blind. An honest one would lose its bond, and each game would have to record whether its player was admitted when it began |
| What does a removed reader keep? | Each answer on which it has a game in play or owes an audit. It leaves its seats | All answers until its last game ends. One stalled game would keep a whole market open to it |
| Where is "public" recorded? | A transaction, taken only before the first claim | The genesis. The authority's certificate holds its digest, and that key is forgotten, so no older cluster file would open. The terms: an amendment could expose what was bought in private |
| Where are admissions kept? | One row, by key | In accounts. Every row would need converting, and a reader would need credits |
| Is a permit for a seat separate? | It admits too, so earlier instructions still work | One command for both. A watcher may be trusted to read, and not to hold payments up |

With the first two rows, having a game *is* the right to read. So the upgrade needs no rule for open games, and only admits keys that have a permit or a seat.

**A wrong guess: that the connection's key is enough.** A gateway has one connection and many users. A connection for each user would cost the judge thousands, and an admitted gateway would read other gateways' answers.
So a buyer signs a request for one answer. That is not bound to the connection, since only a replica sees it, and a replica has the tokens anyway.

A query that names several answers leaves out those that are withheld, and is refused only if all are. To refuse it whole would let a game that has just ended hold up the fetch for another.

## At a mirror

A mirror has no key. It learns of publications from a numbered list in the rules' state. The first plan read them from the entries, which misses an old answer that is published during a gap.
It holds fetched tokens against the claim's first root and output root, asks each replica in turn, and gives up only when three lack them.

The archive of an earlier release keeps its texts, and the explorer shows one only once its buyer has published it.

## At the explorer

The buyer's page gets its text from the gateway. The right text needs weights, which only the explorer has.

| Option | Cost |
|---|---|
| An admitted explorer that checks buyers itself | It holds every prompt, and it is the process most exposed to strangers |
| The page buys the order again from another server | Credits, and that server may lie too |
| **The page sends the one transcript, when the buyer asks** | The explorer sees that prompt. It checks it against the claim, and writes nothing down |

The playground used to pass its API key through the explorer. It now calls the gateway itself.

Several API keys may share one user, whom the judge cannot tell apart. So the gateway gives an answer's content only to the name under which it logged the order. If its log lacks the answer, it does so only for a user with one name.

## What still leaks

- **A dispute.** Step proofs and contradictions were public, and showed tokens. They are now [sealed](sealed-evidence.md), and that entry says what a game still shows.
- Keys, lengths, times and prices.
- Whatever an earlier release has logged, which was public and has no salt.

## To servers: TLS under the server's own key

| Option | Why not |
|---|---|
| The cluster's authority | Its key is forgotten after five certificates |
| The web's authorities | A name and renewals for each rented machine, and no tie to the stake |
| A certificate's hash in the offer | A new field in every account, and a second secret to keep |
| Encrypt only the prompt to the server's key | A construction of our own, with no forward secrecy, and the output needs it too |
| **The party's Ed25519 key signs the handshake** | Chosen. A proxy must pass TCP through |

Processor time for both ends together, on one thread of a crowded machine, with 4,000 connections on loopback:

| | |
|---|--:|
| A connection and its first order | 735 µs |
| A later order of 1 token, or of 6,300 | 94 µs, 221 µs |
| A full handshake, or a resumed one | 376 µs, 322 µs |
| Memory for each open connection | 84 KiB |

So 4,000 servers cost 3 s once. Keeping connections is what makes TLS cheap. We expected more from resumption, which saves a seventh of a handshake and no round trip. A server closes a connection after two idle minutes, and the next order then takes one round trip more than it did.
