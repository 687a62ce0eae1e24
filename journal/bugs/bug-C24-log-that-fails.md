# C24: a log that could not be written ended or hung any role

Fixed.

**Found by** three testers, each on its own, with real processes.

**How it showed.** With its log on a full disk, or in a pipe whose reader had ended, a role aborted at its next line, and again at each restart. Roles log just when they are needed.
One election ended all five replicas. A watcher died on finding a lie, which became final. A server died in a siege, and with no supervisor nine right answers fell. `verify --challenge 2>&1 | head -1` lost its bond.
With a reader that had only stalled, a watcher said that it was ready while 7 lies of 16 became final.

**Cause.** Each line was written by the thread that logged it. A failed write was reported with `eprintln!`, which panics on the same failure.

**Fix** (`node::stderr`). One thread writes all lines, from a queue of 4 MiB. A line that finds no room or cannot be written is dropped, and the log says how many once it works again.
Reports of panics, last errors, and the progress of `verify --challenge` and `up` go the same way.

**Tests.** tollgate `a_watcher_whose_log_is_on_a_full_disk_catches_a_lie`, `so_does_one_whose_log_is_no_longer_read` and `so_does_a_challenger_by_hand` all fail without it.

**Cost.** One thread. A process that is killed can lose its very last lines. One whose log has stalled takes 3 s longer to end, even after a panic. `sim` and `load` still write directly.

## The attack on the fix

A party whose log had stalled waited 3 s for it before it started again at a restore, and a SIGTERM in that time was lost. It now gives way to a stop while it waits.
`a_stop_is_not_lost_while_a_restart_at_a_restore_waits_for_a_stalled_log` fails without that.

With every log stalled for 55 s, through restarts and hand-overs, all 389 right answers stood and all 115 lies fell. A progress bar shows only on a terminal, and still waits for one that a person has stopped.
