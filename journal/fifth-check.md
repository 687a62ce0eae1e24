# The fifth check

## Two checks that were replaced

**`answered`.** The old check was wrong: it called a batch dropped that was only behind its sender's own, and the promise allows delay. But
[its replacement](admission.md#a-session-that-is-far-behind) was not as strict. A replica could starve a batch for the whole run, and answer it once the load had stopped.
Now a batch has its 10 s from when it is overtaken or reaches the front of its stream. Each bug was planted in a real replica, for one batch of a 20 s run:

| One batch is | Old | Replacement | Now |
|---|---|---|---|
| Dropped in mid-run | Caught | Caught | Caught |
| Dropped in the last 4 s | Missed | Caught | Caught |
| Dropped in a surge | Missed | Caught | Caught |
| Held from 4 s until the load stops | Caught | **Missed** | Caught |
