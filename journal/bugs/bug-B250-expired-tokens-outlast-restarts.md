# B250: expired tokens stayed at a replica that kept restarting

**Found by** an independent test, in which replicas that restarted about once a minute held three or four times their peers' payloads.

**Cause.** The store forgets recent payloads a generation at a time, and deletes no segment that has one. The newest two generations always stay, and one lasts a minute. A start put all that it found into one generation, which so stayed for another minute. The next start found those again, with the new ones.

**Fix** (`segments::recent`). What a start finds is forgotten at the first checkpoint beyond the log that the start found. The minute is for a payload whose claim is on its way to the log, and a replica that lacks such a payload fetches it.

**Rejected.** Keeping the generations in the summary, which changes its format. Reading the log at a start to see which payloads it names, which slows every start.

**Cost.** A payload that was pushed just before a restart may be fetched again. Nothing is freed until a run has made a checkpoint. The log that is applied again counts toward that, so short runs come to one too.

**Tests.** judge `expired_tokens_leave_a_replica_that_restarts_more_than_once_a_minute` was left with 113,997 bytes. segments `a_store_that_is_opened_again_every_few_seconds_deletes_what_is_dead_and_keeps_what_is_held`. The first run was not repeated on real processes.
