# B47: a stop string matched inside reasoning

Fixed.

**Found by** an independent test of the gateway. It is one of [several smaller faults](bug-B47-smaller-faults-of-text.md).

**How it showed.** A chat with a stop string, such as a newline, ended while its model was still reasoning. The answer was empty, and paid for.

**Cause.** The search took the whole output for the answer. A string of one token also became a stop token, which ends a run anywhere.

**Fix.** [The stop rule](bug-B72-stopped-short-and-paid.md) names the tags, and says whether the prompt has opened them. Strings count neither in reasoning nor in the white space after it.
In a chat that may reason, a string of one token is no longer a stop token.

A string that names a control token or holds a tag still counts anywhere, since programs stop at `</think>` to get the reasoning alone.
I rejected holding a match back while the output might still open a tag. That would bill a token more for a stop at `<` or at a first newline, on every model.

**Cost.** Such a chat has other stop tokens than before, and so another id. A keyed retry across the upgrade finds its answer through the judge, and gets it as it was bought.

**Tests.** gateway `a_stop_string_applies_only_to_the_answer`, which was expected to fail, and `a_stop_string_that_names_the_end_of_reasoning_ends_the_run_there`.

## What an independent test of the fix found

| Find | State |
|---|---|
| A key that was reused with a new stop string of one token got a 200, since the id no longer has that token | Fixed: a claim that goes past such a token is another request's. gateway `a_chats_key_that_is_reused_with_a_stop_string_of_one_token_is_refused` |
| A retry across the upgrade showed a stop string that had ended the reasoning, and said `length` | Fixed [below](#a-retry-across-the-upgrade) |
| A string still counts in white space before `<think>`, and in a tag of several tokens | Fixed [below](#before-the-reasoning) |

## Before the reasoning

While an output is only white space or the start of `<think>`, nobody knows whether it is an answer. A chat that stopped at a newline ended there, empty and paid for, if its model wrote a newline before the tag.

| Option | Gain | Why not |
|---|---|---|
| Count no match in that part | Simplest, and bills nothing more | Every chat may reason. So an answer that begins with a newline, or with `<b>`, would run past its stop string, on any model |
| Keep that part, and search it once the answer has begun | Right | The white space has no bound, and a replica must check a claim in bounded steps |
| **Leave the match pending** | Right, with one counter | A string at the very start of an answer costs the tokens up to the first that shows it to be an answer, usually one |

A pending string ends the run at the first character of the answer, and is forgotten if reasoning begins. The gateway still cuts the text where the string began. I had rejected this for that one token. An empty answer is worse.

**Claims from before.** A payload is checked again whenever a replica repairs it, and a server may hold an unclaimed run across the upgrade. A new search would refuse both. So the rule's byte for "the prompt has begun reasoning" has a third value, which new orders use.
A rule with the old value is searched as before. The id leaves the rule out, so a retry still finds its purchase.

**Tests.** protocol `a_stop_string_does_not_count_in_white_space_before_reasoning`, which was expected to fail, and the three after it; gateway `a_stop_string_cuts_the_answer_and_nothing_that_leads_up_to_it` and `a_stop_string_does_not_end_a_chat_in_white_space_before_its_reasoning`.

## A retry across the upgrade

`630d404a` ended a run at a stop string in its reasoning. A later gateway found that answer for a keyed retry, searched it by the new rule, and saw no string. So it showed the string, and said `length`.

The difficulty is to know such a claim, since no transcript says which release ordered it.

| Sign | Why not |
|---|---|
| The answer has another id | A retry on another day has another id too. And a string of several tokens leaves the id as it was |
| It has no salt | That was a wrong guess: `630d404a` has salts |
| The earlier search ends at its last token | A run of today can reach its limit, or its last credit, at that token. Its retry would lose text and say `stop` |
| **That, under a key's nonce of the first releases** | Built. Since `89623a48` a key has another nonce, and takes the earlier one over only if that has been used |

Only the whole output shows where the earlier search ends. So such a retry's stream is held until its claim is known. If the answer is on record, it comes in one piece in any case.

**Cost.** If the earlier try's order was never claimed, the retry buys the answer, and its stream comes in one piece too. Should that run reach its limit exactly at its first stop string in reasoning, it is read as `630d404a` would have read it.

**Test.** gateway `a_retry_of_a_chat_that_an_earlier_release_stopped_in_its_reasoning_ends_as_it_did_then`. It makes the earlier purchases with today's buyer, under the earlier nonce.
