# X44: log time waits a minute for a crowd that has left (open)

**Found by** going through what the journal admits: [a crowd after an outage](crowd-after-outage.md), which has the trace.

**How it shows.** A crowd leaves while the replica that knew it is down. Log time then stands for about a minute.

It is fixed wherever a replica could know that the crowd has left.

| Cause | Fix |
|---|---|
| A replica that restarted while nobody led had no copy of where parties were last seen, so it could note no goodbye | It gets a copy from its peers |
| Such a replica may not have applied the latest stakes, and took those keys for guests | Until there is a leader, it counts as bonded whoever that copy lists |
| A key with several connections is listed under different replicas in different copies. A goodbye struck it off under only one | It is noted under all |
| A key came and went at a restarted replica whose copy did not list it, since no peer could give it one in time. [Lines](../decisions/lines.md#in-the-simulator) have the one trace | A departure has a date, and no list of its own. It strikes its key from each sighting that is not over a second later, in whichever copy |
| A replica that was suspended with its clock took the keys that gave up on it for deaf | A party complains 1.5 s after its last echo. If a settled connection gives up within 20 sweeps of one, the replica blames itself |
| A stranded process that said in the log that it had stopped was still waited for, if its visit to another replica was in no report. This was found by reading | The leader strikes off a stranded key whose newest process has just stopped |

**Wrong guesses.** The first trace took every stranded key for incurable. With [the stricter check](../runs/loosened-checks-clock.md), seeds 207, 489 and 574 failed again. The first two fixes cured two of them, and a trace of the leader's headcount showed the third cause.

**Cost.** A replica sends each peer one more probe when it starts with no leader. A departure takes 16 bytes of a copy. Copies have room for 40,960 names, one for each slot of each replica.

**Tests.** sim `log_time_does_not_wait_for_a_crowd_that_left_a_restarted_replica_while_nobody_led` and `log_time_does_not_wait_for_a_crowd_whose_goodbyes_were_read_while_nobody_led`;
judge `a_departure_counts_though_its_replica_had_no_copy_that_listed_the_party`, `a_departure_counts_under_whichever_of_a_partys_replicas_another_copy_lists_it` and `stranded_parties_are_not_waited_for_once_they_have_said_that_they_have_stopped`.

## What is left

Keys that reach only one replica, and leave while it is down, send no replica anything. Neither do keys that are [cut off with it](bug-W37-lost-with-their-replica.md), and stay cut off after its restart.
The judge has promised to wait for the second, so it must wait for the first. That wait now has [one limit under all leaders](bug-N17-grace-is-not-handed-over.md).

**Test,** expected to fail: sim `log_time_soon_goes_on_without_a_crowd_that_left_unseen`.

A restarted replica dates a departure by its own state and its copy. If both are over a second of log time behind, the date is too early to strike the key, and the judge waits. Real time would date it exactly, but every sighting would then need an age that survives copies and restarts.
