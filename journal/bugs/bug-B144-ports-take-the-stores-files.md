# B144: strangers could use up a replica's files

**Found by** an independent test of the judge, which took a replica to 936 of 1,024 files.

**Cause.** The shares of the three ports, the lobby and lingering sockets came to fifteen sixteenths of the limit. The state alone could keep 900 files open, and a store that cannot open one stops the replica.

**Fix.** A replica keeps 2,500 files, or half of its limit, out of those shares. The state keeps open at most an eighth of the limit.

**Cost.** Under a limit of 5,000 files a replica has room for half as many connections. The unit gives it 65,536.

**Test.** tollgate `strangers_who_fill_every_port_leave_a_quarter_of_a_replicas_files_unused` failed without the fix. The stop itself was not reproduced.
