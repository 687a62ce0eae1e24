# X15: a first `up` that was cut short left a directory that it refused for good

**How it showed.** SIGTERM came at ten of the first writes and flushes, one in each run. Six runs left "operator.key: File exists" or "holds a cluster that `tollgate up` did not make".

**Found by** a tester of the operator's tools.

**Cause.** Keys are never overwritten, and the plan, which marks the directory as that of `up`, was written last. The plan and the API keys were also written in place, so a kill could leave either empty, the plan even at a later start.

**Fix.** The plan is written first, under the directory's lock, and only if no key is there. Keys beside a plan, with no cluster file and no node's data, are then known to be unused, and are made anew.
`operator init` refuses a directory that has a plan. Both JSON files take their names only once they are whole.

**Tests.** `a_first_start_that_is_ended_among_its_writes_can_be_made_again`. `a_key_that_up_did_not_make_is_left_alone_however_often_it_is_run` guards the fix itself.

**Cost.** Only its owner can read `plan.json`. A start that was cut short has already fixed the model.
