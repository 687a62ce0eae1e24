# W19: three ways to lose an answer or its price, found by reasoning

**An auditor may challenge after the window.** It can (rules `the_auditors_challenge_needs_neither_window_nor_cap_nor_stake`), but a server that has forgotten its traces loses nothing by that.
It makes every move from the judge's transcript. The answer stays pending, so `--retire` does not say that the server may stop, and a stop warns. Only a server that is away for a whole allowance loses. This is from reading.

**A claim that the check at the start misses.** Reproduced in effect: the judge takes a claim on one model from a key whose running server has offered another, and nobody defends it.
tollgate `a_claim_from_before_a_change_of_model_does_not_land_after_the_check` is expected to fail. It needs a change of model in the moment in which the last process's claim is still on its way.
No fix was tried. The judge could refuse a claim on a model other than the offer's, which would end the use of one key for two models.

**A claim lost with a seat at the port.** Not reproduced, and not tried. By reading, the client sends the claim again, an order expires in log time, and the leader holds log time while it turns a bonded party away.
