# A server defends its answers while its data directory hangs

Current.

## The problem

A server's disk is only a cache, and its defence must outlive any failure of it. It did outlive errors. But a lost mount does not fail, it hangs, and a start read `--data` in three places before its defence began: for the replicas' addresses, for the epochs that were given up, and for the outbox.
A server that was restarted on such a disk would lose every answer that was challenged. It was [found by reading](../runs/twentieth-check.md). A named pipe in either folder shows it on real processes.

## What was done

| Read | Choice | Why |
|---|---|---|
| Addresses and epochs | Each call runs on a thread of its own, and a party waits 3 s for it. The folder is then passed over until that call has ended | The defence needs them first. They are also kept in the cache, and the cluster file and the replicas give the addresses. Writes go the same way, since they happen on the task that hears heartbeats |
| The outbox | It is read after the defence has started, with no limit. `/readyz` says so meanwhile | The defence does not need it. A limit would give up finished runs on a disk that is only slow |

A replica waits for its own folder with no limit, since it can do nothing without that disk.

To start the defence first and read the addresses later was rejected. If every replica has moved, the cluster file alone reaches none.

**Cost.** A change of `--model` that the outbox forbids is refused a little later, once the engine has opened.

**Test.** tollgate `a_restarted_server_defends_its_answers_though_its_data_directory_hangs`.
