# W9: opponents chose work that was slower than the declared speed

**How it showed.** On `tiny`, a pick on a wrong first token whose cheater then states the true roots ran at 0.2 of the measured speed. Long dissections ran at 0.36 to 0.42. Half could be declared.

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
