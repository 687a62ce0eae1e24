# B8: a stall of 5 s billed the whole limit past a stop string

**Found by** two independent tests of the gateway.

**How it showed.** A gateway that was paused for 8 s paid 2,007 credits for text worth 10. With three replicas paused for 7 s, 500 tokens were billed for 10.

**Cause.** The server waited at a stop string for [a shorter order](../decisions/ending-early.md), and ran on after 5 s. A paused gateway could not sign one. While the judge was
away the server withheld the tokens, so the gateway did not even see the string.

**Fix.** An order with stop strings brings a *permit*: one signature that the judge accepts for every length limit in a range (`OrderForm::Ended`). The server ends
the run at the string and claims what it has made. Nothing waits. A hang-up, or the end of a user's credits, sends a permit later, and the run ends where it stands.
That takes one trip where it took two, and the gateway repeats it until the server has heard. Payloads, ids, stored rows and models' roots are as they were.

A wrong match at the server would now cut an answer, where it used to cost a wait. So the server loads the model's tokenizer, and runs the gateway's own search.

| Option, reasoned | Why not |
|---|---|
| Wait at the string until the order expires | A buyer who never signs has its tokens free. To run on then is the same timer |
| Steering forces a stop token after the string | It bills a token more, and the steering. It changes ids, and cannot see a control token or one of over 31 bytes |
| A stop rule in the VM | Every model gets a new root |
| The judge checks the string, with Merkle proofs of the last tokens' spellings | A new payload format, with up to 1,024 proofs. The spellings lack control tokens and long ones. It would stop an early end, but not a late one |
| Give every stream a permit from the start | Any server could cut any stream short |

**Wrong guesses.** I first meant to keep the server's match on the weights' spellings. They give a control token and a long token the same empty spelling, so `a`, a long
token and `b` match `ab`. My next plan sent the missing spellings with each order, and still could not match U+FFFD.

**Cost.**
- The judge used to refuse any claim that stopped short. For an order with stop strings it now accepts one. The gateway notices, answers 502 `cut_short`, and rates the server
  as failed, but the user has paid for the prompt and those tokens. If a retry finds such a claim and has seen none of it streamed, an earlier try may be the reason.
  The server is then not rated, and the retry gets a 422, buys anew if it has no key, or ends in `length` if it states no limit.
- The wire changes, so gateways and servers must be upgraded with the judge.
- One more signature for an order with stop strings, and a tokenizer in each server's memory.

The permit for stop strings has since been replaced by [a rule that the judge applies](bug-B72-stopped-short-and-paid.md), which has none of these costs but the change to the wire.

**Tests.** gateway `the_bill_ends_at_a_stop_string_though_the_server_never_hears_from_the_buyer_again` and `a_hang_up_is_repeated_until_the_server_has_heard_it`;
 protocol `a_permit_serves_for_each_length_in_its_range`. The simulator's kind `shortened` now
requires, under all its faults, that the honest server bills no token past a stop string.
