# N16: parties that all dial every replica can slow the clock (open)

**Found by** going through what the journal admits: [an earlier fix's limit](bug-clock-waits-for-a-party-that-waits-for-it.md).

**How it would show.** Large packets are lost on the way to all five replicas, so every party connects to all five. Beyond 2,047 parties that fills the slots, and log time may run slowly for 20 s after the fault. That is reasoned, and has not been seen. No fix was tried.

**No test.** It takes more real clients than a replica has slots, each dialling by its own policy. No scenario of the simulator has that, and none was built.
