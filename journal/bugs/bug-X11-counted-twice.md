# X11: one replica counted twice, and two could be given one address

**How it showed.** `operator replace 1 --at` was given replica 2's address, and signed it. `status` and `wait` then showed five sound replicas, with four processes.
Replica 2 never rejoined after its next restart. A second `replace 1` was refused, since replica 1 was "still running".

**Found by** a tester of the operator's tools.

**Cause.** Three places took an address for a replica's identity. The operator's survey counted whatever answered there. A replica took a caller for the first peer that was listed at the caller's address.
And nothing kept addresses apart.

**Fix.**

- The survey counts an answer only if it names the right replica and cluster. Otherwise it says who answers there. `/v1/status` now has the cluster's id.
- A replica calls back every peer that is listed at the caller's address. Only the right one has the certificate.
- `init` and `replace --at` refuse a port that another replica has, by name or by what the names resolve to. `replace --at` also refuses an address at which another replica answers.

Reading a cluster file does not check this, since `replace` must read a faulty file in order to mend it.

**Tests.** With real processes, `no_two_replicas_are_founded_on_one_port`, `a_replica_is_not_moved_to_anothers_address` and `a_replica_whose_address_is_anothers_too_counts_once_and_still_rejoins`.

**Cost.** `init` and `replace --at` look the hosts' names up, and the second waits up to 2 s for an answer at the new address. Two replicas can swap addresses only by way of a third address.
