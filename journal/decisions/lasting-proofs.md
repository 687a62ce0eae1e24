# A proof that lasts

Current.

**The problem.** Two hours after a sale the judge has dropped the tokens, and nobody could verify the answer. A saved response has no prompt, so it cannot be replayed. With "Paris" changed to "Berlin" it passed `verify`, which only listed the text as unchecked.

**The file.** Three replicas sign the root of a run's last state, and that root covers the model, the prompt, the sampling, the salt and the output. So a file with the order, the output and the certified receipt needs no new rule: a replay that reaches the root ties every field to the signatures. The two texts are what the tokens spell under the tokenizer of the verifier's own `--model`.

The file has no field that nothing checks. That is why it names its model only by the root: a name is the operator's, and no signature that outlasts the judge covers it. The seed is a string, since `jq` and JavaScript round a number of 64 bits, and a proof that had passed through either would fail.

| Where a kept proof comes from | Gain | Why not |
|---|---|---|
| The purchase, when its receipt arrives | No read of the judge | The gateway does not know the claimed task: a permit or a short balance may have lowered its limit. It would also miss each answer whose request failed, or whose gateway died |
| A cursor over the list of answers | No row until the proof is there | One answer that cannot be fetched holds up the rest, and a restore gives a place in the list again |
| **A row in the order's own transaction, filled from the judge** | Any gateway on the books finishes it. One code path serves a request, a kept proof and a published one | Seven reads of the judge for each answer: two of its view, two of its tokens and three signatures |

The options were weighed by reasoning, and only the last was built. Its reads are why `--keep-proofs` is off by default, with the prompts that it puts in the books. Keeping the receipt that the purchase already holds would save five of the seven; nobody has needed that yet.

**The explorer** has no signed receipts, since a mirror follows signed heads. So its button asks the gateway, which serves a published answer's proof with no API key, eight at a time. A proof by the log's own hash chain would need every entry up to the next head.

**A saved response** still cannot be replayed. With `--model`, `verify` fails unless each text is just what its tokens spell. A first version also passed a part of that, for stop strings, and a longer text, for echoes, and so passed forgeries.

**What a proof does not show:** that the answer became final, or who bought it. A wrong answer's proof fails, and cannot be told from a right one whose order was edited, since the id's hash needs the buyer's nonce.

**Tests.** `a_proof_verifies_with_the_judge_gone_and_fails_once_any_field_is_changed`, `a_proof_is_only_its_buyers_until_it_is_published_and_a_kept_one_outlasts_the_judge` and `a_proof_is_fetched_by_one_gateway_once_it_is_claimed_and_kept_for_its_time_or_for_good`.
