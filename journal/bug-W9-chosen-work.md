# W9: opponents chose work that was slower than the declared speed

**How it showed.** On `tiny`, a pick on a wrong first token whose cheater then states the true roots ran at 0.2 of the measured speed. Long dissections ran at 0.36 to 0.42. Half could be declared.

**Cause.** Such a pick decodes, and compared its cuts again after every token, which rebuilds the tree of rows. And the trial of a machine is a short plain move.

**Fix.** A pick compares only when it has reached a new cut. A party declares at most a third of what it measures.

**Test.** player `a_pick_that_must_decode_compares_once_for_each_cut_and_not_for_each_token` counts the comparisons. No test in CI times the moves, since a ratio of times is not steady on a busy machine.

**Cost.** A server's cap on pending answers is two thirds of what it was.

**What is left.** On `tiny` a third leaves almost no margin for other work on the machine. Nothing measures steered work, which a GPU leaves to one thread of the host:
`the_trial_of_a_machine_includes_steered_work` is expected to fail. After a GPU has failed, the processor is held to the GPU's deadlines. Neither was run on a GPU.

## An independent review

`a_backlog_takes_none_of_the_room_under_a_horizon` passes with the lower cap. So did a shortened `siege-capped` on four cores, with its 3,000 answers and its horizon but one challenger and no fault: no claim was refused.
The shipped workloads were not run at full size.
