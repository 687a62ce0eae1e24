# X4: an ignored variable, the shipped unit, and three false statements

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `server`, `standby` and `watcher` ignored `TOLLGATE_DEVICE` | Each role's own variable replaced it | It counts unless the role's own is set | tollgate `a_role_reads_the_device_from_its_own_variable` |
| Under the unit, the explorer failed once its mirror had stopped | SQLite deleted two files, which a reader in a read-only directory cannot make | The writer leaves them | archive `a_writer_that_stops_leaves_the_files` |
| The unit hid the GPU (found by reading) | `PrivateDevices=yes` | A closed device policy that allows NVIDIA's devices | None. It has not been run under systemd |
| Two guides named commands that their readers cannot run, and one had an old figure | | Corrected | None |

**Found by** the first survey's review of the guides and model files, which followed the guides as written.

**Cost.** The archive's `-wal` file stays after a stop, and may hold its last rows, so a copy of the archive needs it too.

## An independent review

The test of the variable passes. By reading, the unit forbids nothing that a chat template's process or the gateway's folder needs. It has still not been run under systemd.
