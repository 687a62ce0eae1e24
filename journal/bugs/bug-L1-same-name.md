# L1: a replica that was replaced under the same host name was never shut out

**How it showed.** A host hung, and its name was pointed at a new one. Two peers still resolved the name to the old host, which woke. The newcomer and the other two acknowledged a balance of 5,000.
The old process and its two peers then elected a leader, and a linearizable read gave 100. No disk was lost.

**Found by** the first survey's review of the operator's tools. Its reading of the project's own records had reasoned the same.

**Cause.** Peers knew a caller by the text of its address, which the two processes shared. `replace` without `--at` signed nothing.

## The fix

A voter is one *incarnation*: one process of a replica (`judge::roster`). The fence lies above the transport, so the simulator runs it too.

1. **Incarnations are ordered** by the serial of the replica's relocation when the process started, then by whether its disk is its own, then by [a place in the log](bug-C12-forgotten-start.md), then by a number. `replace` now always signs a new serial.
   A disk that was last used under an earlier serial ranks lower, so an old host that is given the new file cannot displace its successor. The number begins as the time, and a process that has yet to rejoin may raise it.
2. **Each replica keeps a roster** of the latest incarnation of all five, beside its vote. Each is signed by its replica, and its serial by the operator. The roster goes with the first message of every call, each way, and again when it changes.
3. **No message passes** once either end knows that either has been superseded. That is checked for each message, so it covers calls that were already open.
4. **A roll call counts only a peer that has flushed the caller's incarnation.** News is written to the log's store before the entries that came with it, so whoever holds a barrier knows of the newcomer.
   A replica that has lost its disk learns the roster from whoever gives it its floor.
5. Only a caller that the transport takes for a replica can bring news. A retired key displaces nobody.

Votes and acknowledgements that were counted before the successor came are those of any dead run, which the floor already covers.
A newcomer now also asks for a barrier when it reaches too few peers, if the leader says that it has a quorum.

## Tests

`paused::replacements` gives each process its own table of names. Six of its tests failed with the fence taken out. One failed with the roster kept in memory alone, one with every disk ranked alike, and one when any caller was heeded.
`a_replacement_at_the_same_address_outranks` runs real processes, and failed without the fence. The script that showed the bug no longer reads 100. In one run all five gave 5,000.
In another, three did, and the two peers whose name still led to the old host gave no answer. Presumably the newcomer had become the leader, which those two cannot reach.

The model of rejoining now has one replacement, whose predecessor lives on and may be reached by any call. These searches found no fault, and all run by default:

| Replicas | Besides the replacement | States |
|---|---|--:|
| 5 | A proposal, a barrier, the move taken back | 2,867 |
| 5 | A campaign, a barrier | 20,494 |
| 5 | A proposal, two barriers, a boot on any disk | 146,895 |
| 5 | A proposal, roll calls, the move taken back | 23,845 |
| 3 | A proposal, a campaign, a barrier, roll calls; progress | 22,626 |
| 3 | A proposal, a power cut, roll calls; progress | 157,245 |

It loses an entry in 9 steps with no roster, and in 11 if the roster is not passed on. It also loses one if the roster is not on disk.
The model's roster is one bit. Two replacements at once, and the order of incarnations, are outside it.

## What it cost

- The peers' protocol and the log's format changed. A roster is about 700 bytes. Each start costs each peer one flush, and a peer whose disk hangs no longer answers that replica's roll call. Speed was not measured.
- `replace` always needs the operator's key, and the newcomer needs the new file. The cluster file writes a relocation's addresses as a list, and reads either form.
- A moved replica that is put back on a copy of a disk from before the move is shut out, until that copy is moved aside.
- Of two hosts that the operator has not ranked by `replace`, the last to start holds the place. That loses nothing, since it must rejoin.
- A start that only a silent peer heard of could outrank the next, if the disk was lost and the clock went back in between. That process was then shut out until it was restarted ([C12](bug-C12-forgotten-start.md)).

## An independent review

**Broke, and mended.** A newcomer that led kept the lead, and the two peers that could not find it answered nobody. A leader that only two followers answer now hands over, if both of those reach everyone.
One silent or lying replica cannot cause that. It costs a few soundings a second while two replicas are down. One peer that cannot find the leader still answers nobody.
`a_successor_that_leads_and_that_two_peers_cannot_find_hands_over_once` failed without it. The script then passed three runs of three, and a fourth in which the newcomer was given the lead and passed it on.

**Broke, and since fixed:** [C12](bug-C12-forgotten-start.md).

**Held.** Two replacements at once, with both predecessors alive, which is now a test. So did calls that were already open: `calls_that_are_open_end_both_ways` fails if only messages with a roster are checked.

The script edits every `parties = ` line of a cluster file, and the list form keeps a signed relocation out of its way. The step that shows the bug asks a replica by HTTP, and does not depend on that.
The script is unchanged, and still read 100 on the release from before the fix.

**A second review broke the hand-over.** An heir that was slow to apply entries gave the lead back, and was given it again: 16 elections in a minute, with log time at half its pace.
The two followers now take turns as heir, and the leader rests twice as long after each try, up to five minutes. `a_leader_out_of_reach_and_slow_followers_do_not_pass_the_lead_to_and_fro` pins that.
Before that change, 60 random sets of cut links, each with two at the leader and some one way or only for large packets, all settled within 20 s on one leader and a running clock.
