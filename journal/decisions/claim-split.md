# A claim is a header and a payload

Current.

## The problem

A claim carried its tokens through the leader, the log, the rules, the store and the feed. A real market's answer has 6,300 tokens, which took nine transactions of 4 KiB. Each repeated the order and had its signature verified again.
The rules held unfinished claims as drafts, with a lifetime and a limit of their own, and packed every token into a row, all on the one thread that applies the log.

## The design

`Transaction::Claim` is a header of a fixed size. `Payload` has the task, the tokens, the nonce and the cache's root.

**A payload's id is a hash of what the header states about it** (`PayloadFacts`), and not of its bytes. The check works the same facts out from the tokens. So one comparison of ids proves every statement of the header,
the check needs no state and can run on any thread, and a store may pack tokens however it likes.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How is a token held against the vocabulary? | The header states the vocabulary's size. The rules compare that with the manifest | Stating the largest token, as first planned. That publishes a token, which for a short prompt and a one-word answer may be the answer |
| How does the check know the model's depths? | The header states them, in 4 bytes, and the rules compare them | A manifest for the checker. A follower may get a payload before it has applied the model's registration |
| How does the order commit to its task? | By the answer's id, which already hashed it | A commitment of its own. It adds 32 bytes to every row, and the rules would hash twice to derive the id |
| What does the row keep? | 20 more bytes: the length limit and the pass's lock. The id is derived when it is needed | The id itself, at 32 bytes for good, and a rewrite of every old row |
| Whose tokens are needed? | The pruning cursor, and a set of spared answers with a row of 8 bytes each | A row for each answer with its payload's id: a third row for every claim |

The new bytes follow a flag bit, so no answer's row is converted. `Commission` keeps 32 unused bytes for the same reason; only audited answers have them.

**Old answers have no nonce and no cache root,** so their ids and last roots cannot be worked out. Their payloads state both (`Origin::Upgraded`). Such a payload's facts have no length limit, and a claim's always have one, so no server can use that form to skip the check.

## What a check costs

A step hashes 2,048 tokens. A sequence's last 256 or fewer share a step with what follows, so a short claim is one step. The rules' `work` test counts the instructions of each step of the longest payload.
The dearest step is metered at 338 µs.

`cargo bench -p tollgate-rules --bench claims`, in the test profile, on a crowded machine with AVX-512, with the rows in memory:

| Tokens | Decode | Check | Rules | Header | Payload | Row |
|---|--:|--:|--:|--:|--:|--:|
| 64 + 64 | 0.3 µs | 8.4 µs | 2.7 µs | 354 B | 475 B | 233 B |
| 1,020 + 129 | 0.8 µs | 11.2 µs | 2.2 µs | 354 B | 2,520 B | 233 B |
| 6,300 + 250 | 3.2 µs | 16.9 µs | 1.7 µs | 354 B | 13,343 B | 233 B |

The rules' figures differ only by noise. At 25,000 claims a second on two cores a claim has 80 µs, so these take 14% of it, and were not tuned. A short check is mostly hashes that wait for each other, as two trees climb 12 levels.
Checking many payloads side by side would shorten that. It has not been tried.

## What went

Drafts, pieces, `Effect::Partial`, chunks with Merkle paths and the rows of tokens went, and with them the attack of filling the room for unfinished claims.
A server's outbox first held the whole header beside the payload, and its test found 630 bytes where 576 are allowed. It now keeps only the order and the lock, and works the roots out again.
An outbox from before was at first set aside, since its order's signature covers the task in the clear. The test of a whole upgrade showed the cost: the server lost the price of a finished answer.
Now such a claim's header carries the earlier order, and the old signature counts only if the rest of the header follows from that. It shows the prompt's root, as its buyer expected when it signed.

## A prompt that fills its tree

The prompt and the steering share a tree of 131,072 words. The judge and servers checked their sum, but the gateway and `tollgate run` checked only the prompt, against the context. That was enough until `micro` had a context as long as the tree.
A prompt of 131,071 tokens with one `logit_bias` then ended the gateway in a panic. Both now check the sum first: gateway `every_prompt_must_leave_room_for_the_steering`, and tollgate `a_prompt_that_leaves_no_room_for_the_steering_is_refused`.
