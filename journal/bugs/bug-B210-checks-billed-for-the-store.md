# B210: a preempted check was billed for the store

**Found by** reading, after slow checks were logged with only microseconds of wall time since their last load of a row ([T1](bug-T1-clock-readings.md#a-lead)).

**Cause.** A reading leaves out the calls to the store. It took the lesser of the thread's whole time and the wall time outside those calls. A thread that was preempted outside them had a long wall time, so the store's processor time stayed in.

**Fix.** With `--time-checks`, the thread's clock is read around each call to the store.

**A wrong guess.** This is not what most such lines show. Six runs with the fix still logged five, which are presumably stops of the host during loading.

**Cost.** Two system calls for each row that is loaded, and only with that flag.

**Test.** judge-state `a_check_that_is_preempted_while_it_loads_is_not_billed_for_the_store`.
