# W19: three ways to lose an answer or its price, found by reasoning

**An auditor may challenge after the window.** It can (rules `the_auditors_challenge_needs_neither_window_nor_cap_nor_stake`), but a server that has forgotten its traces loses nothing by that.
It makes every move from the judge's transcript. The answer stays pending, so `--retire` does not say that the server may stop, and a stop warns. Only a server that is away for a whole allowance loses.
tollgate `a_server_with_no_traces_wins_an_auditors_challenge_that_comes_after_the_window` shows it with a server that is killed and wiped once the window has closed. It needed no fix.

**Found by** the first survey's reading of the project's own records.

**A claim that the check at the start misses.** Reproduced in effect: the judge took a claim on one model from a key whose running server has offered another, and nobody defended it.
It needs a change of model while the last process's claim is still on its way. A server that was started with `--retire` had the same gap, and could say that it might be stopped.

- **Fix.** A new act, `Confine`, has the judge refuse the key's claims on all models but one, or on all. A server sends it at each start, and then checks again. So a claim lands before the second check, or never.
  The act takes the next version of the offer, so an offer of the last process cannot undo it. The offer alone would not do: it is posted long after the check, a retired server posts none,
  and a server that withdraws its offer may still have runs to claim.
- **Tests.** tollgate `a_claim_from_before_a_change_of_model_does_not_land_after_the_check` and `no_claim_from_before_lands_once_a_server_has_retired` fail without it. rules `a_server_that_has_confined_itself` has the rule.
  Two older tests need a key with answers on two models. They now confine it to the other model first, as a process that ran that model would.
- **Cost.** One act and one query at each start, after the defence has begun. A claim that is shut out is not paid. The rules' format has changed, and there is one more kind of act.

**A claim lost with a seat at the port.** Fixed. A server takes an order only if it has 10 s of log time left to file the claim, and its client sends the claim again when it is back in.
A party that loses its seat is outside for under [two rounds](bug-C3-crowd-stops-the-clock.md) of log time, and a round was a quarter of a response window. With the default window that is 5 s, so no claim was lost.
With a window of ten minutes, a party in a crowd of 200 was outside for 19 s of log time. A round is now at most 2.5 s. The test is judge `a_server_that_loses_its_seat_is_back_in_time_to_claim`, which runs the seats and the hold, and no real sale.
With response windows of over 10 s, a crowd now slows the clock as much as it does by default.

## An independent review

`bedlam` passed on 200 fresh seeds with `Confine` among its rogues' acts, in a build that was not kept. The start was only read: the defence begins before the act, and the act leaves an offer of the same model alone.
A second process that is started with `--retire` beside a live one shuts out that one's claims, until it offers again.
