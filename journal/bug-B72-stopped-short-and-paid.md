# B72: a server can stop short of any stop string, and be paid (open)

**Found by** reasoning, in the design of [the permit to end early](bug-B8-stall-at-a-stop-string.md), which causes it.

**How it shows.** A dishonest server claims only the start of an answer whose order has stop strings. The user gets 502 `cut_short`, and has paid for the prompt and those tokens.
The gateway rates the server as failed. The tokens can be challenged like any others, and the server earns less than for the whole answer.

**Cause.** The permit holds for every length, since the judge knows no text.

**Why it stays.** The bug that the permit removed billed up to 200 times the price, with honest parties and an ordinary stall. None of these cures was built:

| Option, reasoned | Obstacle |
|---|---|
| The buyer may void such a claim | It could void any, and have its tokens free |
| The permit commits to the tokens that can complete a stop string | A server can still stop at any of those, such as every colon |
| The payload carries the stop strings, and proofs of the last tokens' text under a root that the user signs | This would close it. It needs a new payload format with up to 1,024 proofs, checked in steps, and the search inside the verdict's crates |

**Test.** gateway `a_server_that_ends_an_answer_before_any_stop_string_is_not_paid`, which is expected to fail.
