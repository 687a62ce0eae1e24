# Sealed evidence: step proofs and contradictions that strangers do not get

Current.

## The problem

[N25](../bugs/bug-N25-prefixes-shared-by-api-keys.md). In a private market, claims' tokens travel beside the log. But a step proof opens up to three leaves of a run's memory, 32 tokens each, and a contradiction holds up to 256 streamed tokens and 16 claimed ones.
Both were ordinary transactions, so they were in the signed log. Accepted proofs were also in every snapshot, in the query for a game's history, in each mirror's archive and on the explorer.
A test steered a game to each of the first hundred steps, and found the prompt in a proof. A contradiction needed no steering: an honest gateway published its own buyer's text whenever a server equivocated.

Hiding them in queries alone fixes nothing. The hard part is that a mirror must reach the replicas' state from what it is given, and must be able to prove a deviation to a stranger.

## Options

Only the last was built. The others were ruled out by reading the code that they would change.

| Option | Its own gain | Why not |
|---|---|---|
| Only admitted keys read the log | One rule, and no new form of anything | Nobody else could check the judge at all, and "anyone can run a mirror" is what makes a lying judge detectable |
| Carry the bytes beside the log, as claims' tokens are | The log never has them | They would need the payloads' carrying, repair and voiding, and would last only for the retention. A proof could be lost after it had decided a game |
| Replicas run the proof when they apply it, as before, and publish its outcome beside its hash | Parties change nothing but their signature | See below. This was the first plan |
| The replica that takes a proof looks its step up, and writes the outcome into the entry | The same | A look-up on the rules' thread for each proof. A follower that lags, or lies about the step, turns an honest proof into a bad one |
| **The sender states what its evidence shows, replicas check that with no state, and the rules read only the statement** | The public form is a pure function of the entry. No new table, hash or command | Chosen. Watchers and gateways must be upgraded with the judge |

**Why the first plan failed.** An outcome that is found at apply time is not in the entry. The publisher would have to keep every outcome, those of refused proofs too, for as long as the log, and across restarts.
And the outcome must be under the log's hash. Otherwise a relay could alter one, and the mirror would accuse five honest replicas with evidence that verifies. But that hash must need no state: replicas link entries that they have not applied, to compare histories. So there would have been two chains.

## How it works

- A `StepProof` is a step (the image, the start root, the node, the index, and whether it is the node's last), a transition between two fingerprints, and the bytes. A `Contradiction` is a discrepancy (the server, the id, and a place with the root that its leaf climbs to) and the equivocation.
- `check_form` runs the bytes and compares. Every replica does that before it stores an entry, as for a signature. The rules compare the statement with their own state.
- Either kind of evidence can be replaced by its hash, the seal. The batch's signature, the chain's link, the length that places heads, and the hash of a row all cover that form.
- A replica refuses a withheld transaction, a withheld row in a peer's snapshot, and one in a backup. The hashes would not show the loss, so these three checks are what keeps the bytes as durable as their entry.
- A row of proofs is the bytes as before, or 32 bytes of seal. No proof is that short. So an upgraded judge's proofs need no conversion, and are withheld from its first snapshot on.
- An admitted mirror, or any mirror of a public market, takes no entry that lacks evidence. Otherwise a judge could hide a false statement from it by withholding. A false statement is a forged entry, with the usual file of evidence.
- An open mirror still catches a judge that draws the wrong verdict from a true statement. The planted bug `WRONG_VERDICT` is of that kind, and `MISSTATE_A_STEP` of the other.

**The seal needs no salt of its own.** Every step proof has the root of the header, which holds the task's salt. Every contradiction has the server's signature, which only the buyer was sent. An answer with no salt has a start root that confirms guesses anyway.

**The size fits exactly.** A proof may take 3,968 bytes, and the rest of its transaction now takes 128. So no registered model is shut out, and a check is still at most 4,096 bytes. A test holds that.

## Wrong guesses

- That the batch's signature could stay as it was. It covered the bytes, so an open mirror could not have checked any batch with a proof in it, and a judge could have forged moves by adding one. Sending proofs in batches of their own would have kept old watchers working, at the price of a second signature and a second queue in a storm. Every release with new rules has had its parties restarted, so the signature changed.
- That the statement could be derived from the proof alone, as raw roots. At a node's last step that would publish both the machine's root and the memory's, and the registers could then be guessed. Fingerprints give away no more than moves do, but they need the start root, which only the sender or the state has.
- That a mirror's file of evidence was harmless. An admitted mirror's would have held every proof since its base, and is meant for strangers. It is now withheld too, but for an entry whose forgery only its bytes show.

## Costs

A step now runs on the threads that check signatures, and not on the rules' thread. Each replica runs it once, and the one that the party reached may run it twice. The rules' thread hashes the proof once more, and decodes an entry a second time only if it has evidence.
The publisher and a mirror decode each entry to find its evidence. The storm has not been timed with this change.

**A batch of 256 empty proofs broke the limit on one check.** Each seal is a hash of its own, so that batch's signature took 1,535,412 instructions where 1,000,000 are allowed, though the work meter passed it at 892 µs.
A least room for each proof would have bounded their number, but would also have changed how many contradictions fit in a batch. Each seal is now a step of its own, as a payload's pieces are, and the dearest step of any batch takes 830,963.

Two tests had sent one proof for another node of another graph, which worked while a proof named no step. They now state the step that their game has come to.

## What a game still shows

- Where the players differ, and where a contradiction's tokens do.
- A fingerprint hides the registers only as long as the memory's root is secret. The start root and the claimed root are public. So before a run's first write, and after its last, a fingerprint confirms a guess of the registers, which may hold the prompt's first token or the output's last. That is by reasoning, and was not tried. Salting fingerprints would change every open game.
- A pass with five roots confirms a guess of the whole prompt or output. It could be sealed in the same way.

Only a server or an admitted reader can bring the last two about, and either could publish the tokens.
