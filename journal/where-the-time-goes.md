# Where the time goes

**Current.**

## The question for separate machines

On one machine, fifty watchers share one process, one replay of each answer and one connection. Unshared, their checks alone need about 625 processor-seconds, and their games about 50, so 32 cores cannot show the whole storm. With a machine for each watcher, which machines bind: the leader, the cheater, or the slowest watcher?
