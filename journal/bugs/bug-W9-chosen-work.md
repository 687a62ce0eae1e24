# W9: opponents chose work that was slower than the declared speed

**How it showed.** On `tiny`, a pick on a wrong first token whose cheater then states the true roots ran at 0.2 of the measured speed. Long dissections ran at 0.36 to 0.42. Half could be declared.

**Found by** the first survey's review of the honest parties, and its reading of the project's own records.

**Cause.** Such a pick decodes, and compared its cuts again after every token, which rebuilds the tree of rows. And the trial of a machine is a short plain move.

**Fix.** A pick compares only when it has reached a new cut. A party declares at most a third of what it measures.

**Test.** player `a_pick_that_must_decode_compares_once_for_each_cut_and_not_for_each_token` counts the comparisons. No test in CI times the moves, since a ratio of times is not steady on a busy machine.

**Cost.** A server's cap on pending answers is two thirds of what it was.

**Limits.** On `tiny` a third leaves almost no margin for other work on the machine.

## An independent review

`a_backlog_takes_none_of_the_room_under_a_horizon` passes with the lower cap. So did a shortened `siege-capped` on four cores, with its 3,000 answers and its horizon but one challenger and no fault: no claim was refused.
The shipped workloads were not run at full size.

## Steered work, and a GPU that fails

Both were found by reasoning, and neither they nor their fixes have been run on a GPU.

**Steering.** A GPU leaves it to one thread of the host, and the trial had none. Now a party also times a move in which every token is steered, with penalties, `top_k` and an automaton, and takes the slower of the two results.
Tests: player `the_trial_of_a_machine_includes_steered_work`; advocate `a_party_has_the_speed_of_the_work_that_it_is_slowest_at`.

**A failed GPU.** The judge cannot lengthen deadlines for it, since any cheater would claim one. So the party must never have promised more than it has left. It now times its processor too, and declares by that.
Only a server that names a standby declares its GPU's speed. Test: advocate `a_party_with_no_standby_declares_no_more_than_it_would_have_if_its_device_failed`.

The advocate's two tests are given their measurements, and failed with the fixes taken out.

**Cost.** A GPU server with no standby may have only as much pending as its processor could defend. Once it has reached that cap it sells no faster than a server with no GPU.
A watcher on a GPU gets a processor's deadlines, and checks as fast as before. A start on a GPU takes two more trials. A speed that was declared earlier stays until nothing is pending.

## A second review

By reading only. A server declares its GPU's speed once it names a standby, and cannot tell whether that runs. If it does not, and the GPU fails too, the processor is held to the GPU's deadlines. The guide now says so.
The parties of `gpu-siege` and `gpu-storm` still declare their GPU's speed, which no shipped watcher does. The benchmarks now say that too.

## A failed GPU and a dead standby

**This breaks no promise, and no rule of the judge can cure it.** That is reasoned, and was not run.

A server that names a standby and declares its GPU's speed has two machines that can keep its deadlines. Promises 16 and 17 hold while it keeps that speed, or falls behind by no more than its allowance. Promise 17a holds while its standby is away for no more than half of one.
To forfeit, it must lose both, have more answers challenged than its processor can defend in time, and stay so for its whole allowance, which is four hours by default. `DeviceFailed` fires at the start of that, and the server stops selling.

Take that server, and a cheater who says that its own GPU and standby have failed, and moves at the same pace. The judge hears the same from both. If it gave them more time, the cheater would outlast the horizon, which bounds every deadline.
So this is [an absence for longer than the allowance](../../testing/attacks.md#limits-that-no-design-can-remove).

Nor would it help for the server to check on its standby. Both can fail after the sale, and a declared speed cannot be taken back while answers are pending.
The only safe course is to sell no more than the processor could defend. A server with no standby does that, so an operator who will not rely on a second machine names none.

## A standby that is given up

**A GPU server that was restarted without its standby went on selling at the GPU's speed.** Its old declaration stayed while anything was pending, and it kept selling, so something always was. One failed GPU then left it deadlines that it could not keep.
This was found by reading. The emulated GPU is slower than a processor, so it cannot show the case.

A party with no standby now counts its processor's speed as what it has. If it is held to more, it takes on nothing new, as one that was moved to a slower machine does.
`a_party_with_no_standby_declares_no_more` had pinned the GPU's speed there. It now expects the processor's, and fails without the fix.

**Cost.** Such a server sells nothing until its pending answers are settled, or it names a standby again. The speed that such a party logs at its start is its processor's.

A later review read this change, and found no fault. Its test now expects the processor's speed as `measured`, which is stricter. A GPU watcher is held to that too, so by reading it leaves its seat if it has declared more.
