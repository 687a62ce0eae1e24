# Following replicas that move

Current.

## The problem

A party read its cluster file once, when it started. The operator's guide said that parties "work without" the new file,
which is true of one move and false of five. An outside trial moved three replicas, copied the new file everywhere, and then lost the
other two. The judge went on serving, and no party could reach it: 52 right answers fell, and 3 wrong ones became final. Until then the
server had said that it was ready, and no metric showed that it reached only two replicas.

## The idea

The operator signs each new address, with a serial. Everyone keeps each replica's highest serial, from whatever source.
Taking a maximum does not depend on order or repetition. So a stale replica, a file that was rolled back and an old disk are all
harmless, and none needs a rule of its own. The relocations ride on the first pulse of each connection, and on a later one when they change.

The other options were reasoned about, and not built:

| Option | Why not |
|---|---|
| Parties only reread their file | Someone must touch every party. It is in as well, as the way back for a party that has missed every move |
| Host names that the operator points elsewhere | It works today, and the guide recommends it. It cannot be relied on: the operator may not own the names |
| Put the addresses in the replicated state | With two replicas lost and a third restarted there is no quorum, and that is when a replacement is needed. A replica on an empty disk needs the addresses before it has any state |
| Believe whichever list a replica sends over TLS | Two lists cannot be ordered without a version. And the key is on every retired host's disk, whose finder could then send parties a version that nothing outdoes |
| One version for the whole list | An operator whose directory came from a backup would sign a newer list with older addresses in it. With a serial for each replica, a move says nothing of the other four |
| A serial that counts from 1 | The same operator would sign two addresses with one serial. The serial is the time in seconds, or the last plus one if that is more |
| A call of its own, beside `Pulses` | Each open call is charged to the room for connections, which is already what limits the number of parties |

## What needed care

**The newest address can be the wrong one.** After a restore, the judge may be back at its first addresses while parties remember
later ones. So the file's address stays a candidate, which is tried when the newest fails or has been silent for a second. A party that settles
for it keeps probing the newest, and leaves as soon as that answers. Without the probe it would stay for good with a replaced process that was never stopped.

**A replica must not learn its own address.** My first design had every process remember every relocation. A replaced process that
listens on `0.0.0.0` would then hear of its successor, restart, give the successor's address as its own, and be let in: two voters under one number.
So a replica remembers no address of its own but one that it was started at. The price is that a replica that has moved, has lost its
disk, and has a file from before its move is shut out until it is given a newer file. Nothing tells it from its predecessor.

**A replica with an old file can call nobody.** So gossip goes both ways in each call, twice a second, and is answered even for a caller that
Raft's traffic is refused to.

**Where to remember.** The cluster file may be read-only. A gateway, an explorer and a command have no data directory, and a server's may be
emptied. So parties write to the cache and to their data, one small file for each relocation. Nothing is ever overwritten by older news, so
processes can share the cache without a lock.

## Measured

`all_five_replicas_move_under_load` runs a server, a cheater, a watcher, a gateway and an explorer as processes, each with a cluster file that
is never changed. Answers are bought without pause, one in five of them wrong. Each move happens in the middle of a game on a right answer, and a
sixth game is played afterwards. The machine was busy and the build was the test profile, so the times are rough.

| | Before, 2 runs | After, 4 runs |
|---|---|---|
| The game that is open during the fifth move | Lost; in the run whose verdict I read, the honest server timed out | Won by a step proof, as were the other five |
| Right answers that became final | The test ends there | All of 756 to 1,276 |
| Wrong answers that were overturned | | All of 189 to 319 |
| Purchases that failed; games that ended by timeout | | 0; 0 |
| From killing a replica until `operator wait` passes | 1.0 to 1.8 s | 0.7 to 2.5 s |

## What is left

- A party that is away for all five moves knows nobody to ask. Nor does one that loses both its cache and its data when its file is that old.
  Both need the new file, though no restart. `ClusterFileOutdated` warns of the second from the third move on.
- Log time runs meanwhile, since the judge cannot tell such a party from one that is down.
- The operator's own commands that call replicas directly, such as `status`, go by the operator's file alone.
- The simulator has no addresses, so it covers none of this.
