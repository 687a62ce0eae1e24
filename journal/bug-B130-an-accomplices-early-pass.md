# B130: an accomplice's early pass delivered a wrong audited answer

**Found by** [the attacks on audits](attacks-on-audits.md), and listed as attack 40.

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

**What is left.** An audit is still one auditor's word if no honest seat samples that answer, or none is there in time.

**Test.** gateway `an_accomplices_early_pass_does_not_deliver_a_lie_that_another_seat_finds`.
