# Attacks on audits, the signed log and mirrors

A reader who wrote none of this went through the rules, the honest parties and the mirror, looking for something to be paid for. No wrong verdict, stopped judge or created credit was found.
Six holes were shown by a failing test and closed. Two more were shown and stay open. Everything marked *reasoned* was only read, and nothing here was timed.
[security.md](../../testing/attacks.md#not-covered) has the prices.

## Shown, and closed

| Attack | What the test saw | Cure |
|---|---|---|
| An accomplice passes a lie that a watcher has already challenged and refunded | The gateway delivered it as audited | No answer is delivered with a game open |
| An auditor challenges right answers, and the operator bars it | It had its whole bond back, and lost its games for nothing | The bond is withheld until those games end |
| A buyer orders an audit of a model with no seat, past the gateway's check | The server sold it. Its collateral would wait a week, and the audit's price would come back | The server declines |
| An upstream sends true entries at just over 1 MB/s | The mirror took all of a log of 2 MiB a second from it, falling further behind | A source that is slower than the log is left |
| An upstream sends 2 MiB of junk for each entry | The mirror took all 42 before the hash failed. The limit was 2 GiB, which is half an hour at that rate | A stretch may be only as long as its heads allow |
| A file of evidence names this version of the rules, and holds another version's honest log | `verify` found a forged entry, and named all five replicas | Every link of the chain names the version |

**The open game.** To buy again whenever a game is open would let any challenger make a buyer pay twice, and a retry could pay for a second answer. So the gateway buys again only once the price has been refunded, and otherwise waits
for the game. This helps only if the watcher is ahead of the pass, and an accomplice needs no replay.

**The barred seat.** To end its games with it would free the servers sooner. But a game may be waiting for a dissection, and the rules assume that no dissection is owed with no game open. The server could then have forfeited.

**The slow upstream.** A mirror that is far enough behind finds the log purged, takes a snapshot, and never checks what lay between. The first version of the test passed without any cure: its upstream sent no heads, and was
dropped as silent. One head, repeated, was enough to stay. A slow source is left only between stretches, or a mirror on a slow link would throw every stretch away.

## Shown, and open

| Attack | What the test saw | Why it stays |
|---|---|---|
| Take 63 open seats just before the draw, pass, and leave | Over 190 of 200 ordered audits passed a lie. Every bond came back, and the model showed one seat again | A waiting time for seats would show the attack, and not stop it. A ration of 0 stops it, so `operator init` now sets that, and no watcher audits until the operator names it. It stays open wherever seats are |
| Accomplices challenge all of their server's answers, and throw their seats away in turn | Three seat bonds had the server owe three moves on each answer, and over two horizons | Fees on a seat's games would let stalled lies drain an honest auditor. Buyers are refunded at the challenge, so the delay is worth little |

## Reasoned, and true

- **One replica can forge an act, and have all five sign it.** Only the replica that is sent a batch checks it. `verify` used to call the signers "at fault", and now says that any one replica may have done it.
  To prevent it, every replica would have to check every signature.
- **An auditor can challenge after the window**, for free, and win against a server that has gone. A stopping server was told only when its last window closes. It is now told of audits too.
- **Burying an auditor** takes more than a week of its real work, since its deadlines count everything up to that. The attacker pays for each replay. Half as much makes a watcher leave its seat, and far less makes other buyers' audits time out.
- **A false challenge by an auditor** makes an audited purchase pay twice, if it comes with no refund.
- **A lying upstream can keep a new mirror from starting**, by a snapshot with no end. A snapshot's size is not signed.
- A watcher that is killed, and started again with another model, keeps its old seat and loses the bond at the next audit.

## Tried, and held

| Attack | Result |
|---|---|
| False tokens over the true cache, whose children an honest replay finds | The judge would take that pass. The honest auditor compares the whole root, and challenges |
| A signed snapshot as evidence against its own head, with no entries between | Rejected as innocent |

## Reasoned, and held

| Attack | Why it fails |
|---|---|
| Copy the children from an identical order, a late pass or a step proof | It works only for a cache root that has been opened before. It saves a lazy auditor a replay, and passes no lie that the server could not have told it the children of |
| Predict a draw | The key is random at each start, the counter lasts as long as the process, and the log shows entropy only once it is committed |
| Claim again, or in pieces, for another draw | A purchase has one claim, and only a whole claim is drawn |
| A server and its auditor mint credits | A pass is paid out of that server's collateral or its user's escrow |
| Refund, pass, contradiction and overturning in any order | The audit's price has an escrow of its own, which the one change to passed, failed or unaudited releases. A drawn pass lowers the collateral before any burn |
| Overflow or a failed assertion in the audit rules | Prices saturate, and a pass takes only what the claim set aside. A tenure's count changes in one place |
| Repeat an act after pruning | The answer's row refuses it, and an answer with an open audit cannot be pruned |
| Get an honest replica to log what a mirror calls forged | Both make the same checks of size, signature and acts |
| Replay old honest heads to a mirror, to raise an alarm or hide a wrong one | A head is charged only if it forks the log or differs from the mirror's own, and the newest wrong head is always looked at |
| Feed a watcher false claims through a mirror | The judge's hash covers every field of a transcript, and audits never use the mirror |
| Huge positions or idle readers on the log and the relay | A position is used only once the log has passed it. Four idle readers can hold a relay's snapshots, and a new mirror then asks the judge |
| Hostile names and outputs in the explorer and the archive | Pages are built from text nodes under a content policy, and no link comes from a party. Statements take parameters, and integers saturate |
