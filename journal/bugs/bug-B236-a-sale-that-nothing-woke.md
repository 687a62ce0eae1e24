# B236: a sale stood still for good at the end of its advance

**Found by** the simulator's scenario for [N2](bug-N2-last-credits.md), once other changes had moved its timing.

**How it showed.** Of three chats on one balance, one sent 512 tokens and then nothing. Every retry joined the same sale, and the purchase failed after two minutes.

**Wrong guess.** That it was the part of N2 which stays open, and the scenario asked too much. A trace of the deliveries showed that the sale had never ended.

**Cause.** A fresh order may run 512 tokens before its balance is read. A short balance is then held for 64, and grows by whatever part of the next stretch is left. That part could end before the tokens that were already made. It counted as growth, so no stall was noted. The run could make no token, and only a token or a stall wakes a sale.

**Fix.** A part counts only if it lets the run make another token. Otherwise the balance is short, and the sale goes on on trust or is declined.

**Cost.** None.

**Test.** Simulator `chats_that_reach_the_end_of_a_balance_together_are_all_claimed`, unchanged, failed before.
