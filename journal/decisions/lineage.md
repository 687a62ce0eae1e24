# The lineage: one answer to "was this entry kept?"

Current.

## The problem

Three readers of the log each guessed whether a new epoch had undone an entry.

| Reader | Its guess | What went wrong |
|---|---|---|
| A mirror | Three heartbeats name an end of the last epoch in my own term | It stopped for good after a salvage or two vouches that lost nothing ([K4](../bugs/bug-K4-mirror-stops-after-salvage.md), [N20](../bugs/bug-N20-mirror-stops-after-two-vouches.md)) |
| `operator backup` | The epoch has risen by at most one | It refused its own file after two vouches ([B140](../bugs/bug-B140-backup-refuses-its-own-file.md)) |
| A replica | Two peers' logs, heads or milestones contradict me | It wrote over undone entries once those were gone ([X30](../bugs/bug-X30-undone-or-outvoted.md)) |

## The options

| Option | Verdict |
|---|---|
| The operator signs each epoch's start, with its parent and the last entry kept | Dropped on paper. At a `vouch` nobody knows that entry: it is the end of whichever log then wins the election. The certificates would also need a way to every disk, backup and mirror |
| More ends in each heartbeat | Not signed, and thousands of idle parties would pay for them each second |
| Compare the heads in the snapshot | Exact, but they go back only two hours |
| Keep only the ends of epochs | Unsound. A survivor's log can end in a later term than a committed entry and still lack it, as in figure 8 of the Raft paper |
| **Keep the ends of all epochs, and of the last 4,096 terms, in a row of the state** | Chosen |

The row follows from the log alone. So all replicas make the same, three of them sign it with every snapshot, and a backup has it. A state that an upgrade has made has no such row, and knows the ends from its own term on. That needs no conversion.

Heartbeats now take their ends from it too, so a restart no longer makes a replica forget where its epoch began.

## What it costs

- A row of at most 64 KiB and 16 bytes an epoch, written once a term.
- A mirror downloads a whole snapshot before it finds that it was undone, unless a head or an entry shows that first.
- A mirror that has missed a new epoch and over 4,096 elections still stops, and a backup from before both an upgrade and a new epoch is not replaced.

It compares terms and indexes. Old images may use both again, so the milestones and heads stay for that.
