# No public hash confirms a guess

Current.

## The problem

With the tokens out of the log, their roots were still in it: in orders, ids, receipts, passes and the hash of all claims. Many prompts are guessable, and one hash confirms a guess.

## The salt

It is 16 bytes in spare words of the run's header. No program reads them, so no model's root, token or cache changes, and prefixes are still shared. Every root of the memory covers the header, so the first root, the last root and every fingerprint are salted at no cost.
A zero salt gives the old roots and the old id.

The gateway derives it from the buyer's secret, the cluster and the nonce. A retry, on any gateway, has the same id.

The salt does not reach two things.

### The output's root

A receipt must let its buyer check the tokens, and a contradiction must open them in public.

| Option | A contradiction reveals | Hashing beyond the plain root |
|---|---|---|
| A hash of the salt and the plain root | The salt, and so a test for any guess of the prompt; 256 tokens | One hash |
| The same, with a key derived from the salt | A test for any guess of the output; 256 tokens, which is most answers whole | Two hashes |
| **A mask for each leaf of 16 tokens** | 16 tokens | Twice the plain root's |
| A mask for each token | One token | About 20 times |

The costs are calculated. The streamed tokens under the server's signature are revealed in any case, so the last row gains little. The prompt, which is 25 times as long, needs no second tree.
Evidence says which kind of leaf it opens, and the two roots have different domains, so the rules need not know whether an answer is salted.

### The audit's pass

A pass showed the two children of the cache's root. Anyone can compute those from a guess.

- **Put the children in the payload,** and have the check verify a salted hash of them. Whoever may read payloads could then pass without a replay.
- **Give the pass a private payload.** That is a second kind of thing beside the log, on the path of a move with a deadline.
- **A lock that nobody verifies,** which was chosen. The claim states a hash of a salted hash of the children, and the auditor shows the inner hash. A false lock cannot trap the auditor, which then opens the root as before.
  That reveals only what the server, who made the lock, could have published. Answers from before have no lock, and are passed in that way.

A wrong guess: that forced audits could do without the lock, since their answers are disputed. A challenger that times out has shown nothing, so that would have sold a test of any prompt for one bond. The row keeps the lock.

## Across the upgrade

An id's first eight bytes hash only the user and the nonce, so a salted retry of an old purchase cannot be paid. Its server names the answer that stands. If that is the same request's unsalted id, the gateway delivers it.
Looking for the old id first would have added a read to every request with an `Idempotency-Key`. A retried stream's first chunks have the salted id, and its last has the old one.

## What is still public

Keys, the model, times, prices, the lengths and the length limit. A length can rule a guess out. A step proof shows the unsalted roots of all segments, since the VM's memory root has them; [the manual](../../docs/reference/protocol.md#claims-and-salts) has the list.

## Tests

`every_public_byte_that_a_guess_could_be_held_against_is_salted` knows no field's name. It changes the prompt, the output and the seed in turn, and requires each public byte that changes to change with the salt too. So it catches a new field that leaks.
`a_reader_with_the_public_log_and_the_right_guess_confirms_nothing_of_an_audited_answer` reads five real replicas' log, and shows that the same reader does confirm an unsalted answer.
