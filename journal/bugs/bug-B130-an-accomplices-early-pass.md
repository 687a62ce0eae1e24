# B130: an accomplice's early pass delivered a wrong audited answer

**Found by** [the attacks on audits](../runs/attacks-on-audits.md), and listed as attack 40.

**How it showed.** A buyer orders an audit, and the server's accomplice is drawn. It passes the lie at once, and the gateway delivers it. An honest seat challenges it a moment later.

**Cause.** The gateway asked only for a pass with no game open. An accomplice needs no replay, so it always wins that race.

**Fix.** If the model has more than one seat, the gateway also waits until the frontier has passed the claim, and then looks for games again. It gives up that wait a response window and a replay at floor speed after the claim, or after half of its patience.
The first fix counted that half in log time. An independent test showed that a passed answer then timed out, and was paid for, in the grace after an upgrade. It is now real time. No test here holds log time still for that.

| Other option | Why not |
|---|---|
| Wait for the frontier, with no limit | One seat that is away or behind would fail every audited purchase for hours. Not built |
| Draw two auditors | It doubles the price, and both may be accomplices. Not built |
| Refuse a pass that comes too soon | It would delay drawn audits too, for which nobody waits. Not built |

**Cost.** Seats report about once a minute, so with several of them an audited response usually takes the whole wait: 10 s and a replay by default, and a minute at most. To have seats report at once after an ordered audit would shorten that. With one seat it costs two more reads.

**Test.** gateway `an_accomplices_early_pass_does_not_deliver_a_lie_that_another_seat_finds`.

## Two ways round the wait

Reading found that the gateway skipped the wait if only one seat was in the draws. So an accomplice could leave its seat, and then pass. Nor was there a wait while the honest watcher restarted, since that suspends its seat.

The judge now names the holder of a model's only seat, and the wait is skipped only if that is the auditor. A count of seats, with a second read of the auditor's account, was rejected: an accomplice could sit and leave between the two reads.
The tests are `an_accomplice_that_leaves_its_seat_before_it_passes_a_lie_does_not_deliver_it` and `an_accomplices_pass_does_not_deliver_a_lie_while_the_other_watcher_restarts`.

## What is left, and why

An audit is still one auditor's word if every honest seat is away or behind. Take two markets, each with an auditor that passes and one other seat that is silent.

- In one the answer is right, and the silent seat is hostile. To trail by a whole window costs it nothing.
- In the other the auditor is an accomplice, and the silent seat is honest and paused.

A gateway has no weights, so it sees the same in both. If it waits for that seat, one hostile or dead seat makes every audited purchase end in `audit_timeout`, paid for and not delivered. Any number of passes can be that many accomplices'.
`a_seat_that_never_reports_keeps_no_audited_answer_from_its_buyer` is the first market, and the expected failure `an_accomplices_pass_delivers_no_lie_while_the_only_honest_seat_is_paused` the second.

A seat with a `--share` under 1 may also not sample the answer. To have every seat replay every ordered audit was not built. A buyer pays for one replay, and would get 200 out of 200 seats, which would bury the samples that catch other lies.
