# The manual's limits, and why they stay

Current as an argument. The manual's [fault model](../../docs/guarantees.md#the-fault-model) has today's list.

An independent review of `630d404a` listed where the documents promised less than the project's goals, and which limits they had gained after a failing run. Each is one or more of these:

- **Removed** by a fix.
- **Stays,** with an argument that no design can do without it. These are arguments in prose, and no machine has checked them.
- **Open,** with no such argument. That includes limits that were chosen for their cost.

Each row was settled by reading the code and the entries that it links to. Nothing was run again for this page.

## Where the documents promised less than the goals

| Limit | Outcome |
|---|---|
| Absence is bounded by an allowance | **Stays.** A cheater that has left sends [the same silence](../bugs/bug-W25-away-past-the-allowance.md#why-the-game-must-be-lost), and every game must end. So it is with [endless crashes](../bugs/bug-W13-two-keys.md#why-repeated-crashes-have-no-fix) and [a lone slow follower](../bugs/bug-W28-only-followers.md#what-no-design-can-remove). An absence [now costs less](../bugs/bug-W25-away-past-the-allowance.md#what-a-timeout-need-not-cost), and [three crashes](../bugs/bug-W13-two-keys.md#three-crashes) are allowed for. **Open:** a volunteer or an auditor that times out loses its bond though it was right |
| The clock's wait for parties that are cut off is bounded | **Stays.** [Cheaters can stage the same silence](../bugs/bug-W1-deaf-leader.md#what-no-design-can-remove), and could then stop the clock for good |
| An honest party must be fast and faultless, and show a ticket | **Stays.** A faulty machine sends a cheater's bytes, and a slow one a staller's. A clock that waited for unknown senders could be stopped by anyone |
| An absent watcher can let a lie stand | **Removed** for honest seats that are at most half: finality [waits for every seat](../bugs/bug-N14-half-of-the-seats-pass-a-lie.md). It **stays** past the allowance, or one dead seat would keep every server unpaid. **Open:** a watcher [gives up sooner](finality.md#when-a-watcher-gives-up), at a quarter or three quarters of what it has left |
| Not any watcher can catch a lie | Admission **stays** in a private market: a replay needs the prompt, so whoever may check may read. `--public` lifts it. A stake **stays**, or false challenges would be free. **Open:** a cheater can tie up that stake, or flood the watcher, and most lone lies are never checked. Auditing every answer would end that, at a replay each |
| A replica may vote or serve before it has caught up | The early vote is **removed**. Serving during a refill is **open**: [P15](../bugs/bug-P15-vote-before-catching-up.md) |
| Old images of three disks are not detected | **Stays.** All five disks are [bit for bit as after a power cut](../bugs/bug-L3-advice-that-loses-data.md#what-no-replica-can-know). Those who take part in a `vouch` for such an image cannot know better either |
| Refilling replicas and copied directories count as lost | **Stays** for a refill: until it ends that disk lacks tokens, and [two more losses can take the other copies](../runs/loosened-checks-history.md). It stays for a copy too, whose bytes do not tell its age. **Open:** how long a refill takes |
| A restore or a salvage rolls back | **Stays,** since no copy of those entries is left. Three replicas that were given up [cannot know it behind a cut](../bugs/bug-L26-three-that-wake.md#what-is-left). **Removed:** undone entries are [saved before they are overwritten](../bugs/bug-X26-undone-after-a-restart.md#the-last-half-second), and parties that saw the change [do not go back](../bugs/bug-L26-three-that-wake.md#parties-went-back-to-them) |
| One lying or stolen replica is not resisted | A fork **stays** while two replicas may be down: two quorums of three [may share only the liar](../bugs/bug-C2-stolen-key.md#a-member-can-still-fork-the-log). **Removed:** a key file alone [reads no prompt](../bugs/bug-B53-key-file-reads-prompts.md). **Open:** a fork while all five hear each other, censorship, and parties that [believe one replica](../bugs/bug-C2-stolen-key.md#one-replicas-word). Designs for the first and last have failed, which proves nothing |
| The 1 ms is of metered work | The waits for a disk and for the host **stay**, since no program controls them. **Open:** the bound of a million challengers. To count a payload in parts, and to let one signature cover 32 KiB, were choices |
| Rounds are bounded, but time hardly is | A move at the last moment **stays** free, since a slow honest party makes it too. **Open:** a seat's [cheap delay](../bugs/bug-X8-cheap-delay.md), whose argument holds only for today's seat bond, and [stakes that all but stop log time](../runs/attacks-repeated.md#floods-of-batches) |
| Scale is shown only in part | **Open.** No real 7B model has run, and no process for days. [The run of 4,000 servers](../runs/real-fleet.md) missed, and has not been repeated since [its fixes](../bugs/bug-Y1-freezes-on-separate-machines.md) |
| Some overload gets no typed refusal | **Removed** for a gateway's [new connections without TLS](../bugs/bug-N7-overloaded-gateway.md). It **stays** before a TLS handshake, when no response can be sent. **Open:** closes between requests, and a replica that hangs up on whoever holds the most memory |
| Confirmed data expires | Some limit **stays**, since disks are finite. The operator sets the retention, and only the operator prunes. **Open:** a gateway's fixed 5 million purchases, and [a lagging mirror's gaps](../bugs/bug-B59-mirror-misses-texts-silently.md) |
| A gateway's records rest on its cache | **Removed** by [the books](the-books.md): an unwritable disk stops sales, and a lost cache or a new address loses no spending. A second payment **stays** for a retry with no key at a gateway that shares nothing with the first, which [sees just a new request](../bugs/bug-W22-refused-and-charged.md#what-has-no-cure). **Open:** the books are on one host, and need a backup |
| Keys are in no backup, and cannot be changed | **Open.** No change of keys has been built |
| An upgrade sets acknowledged moves aside | **Removed** from `630d404a` on, whose games go on where they were. **Open** for earlier releases: [two ways to keep their games](upgrade-onto-the-tree.md#options) were not built. So are the archive's gap, and a way back that keeps what the new judge has served |
| `81b9cd0` does not open whole | **Removed:** no answer is [final early](../bugs/bug-N23-final-early-from-the-oldest-release.md) unless the operator asks. **Open:** its models cannot run, so its games must end first. [Keeping its engine](upgrade-from-the-oldest.md#pending-answers-and-open-games) would mend both |
| Some stored things need the old program or another file | An earlier receipt's need of a list or of the judge **stays**: with one or two signatures it looks just like a thief's. The rest is **open**, and was chosen over [keeping every release's rules](upgrades.md#one-backup-by-the-old-binary). The data of `630d404a` is converted too |
| The explorer's JSON may change | **Open.** That was a choice |
| Open bugs are excused | **Removed:** [S1](../bugs/bug-S1-freezes-after-stalls.md), [K1](../bugs/bug-K1-refund-missed.md), [K4](../bugs/bug-K4-mirror-stops-after-salvage.md), [Y3](../bugs/bug-B35-receipts-of-choices.md), [Y4](../bugs/bug-Y4-publishing-twice.md), and [U1](../bugs/bug-U1-earlier-output-outside-the-grammar.md) for a keyed retry of one unaudited choice. [K2](../runs/loosened-checks-books.md#runs) was [the part of W22](../bugs/bug-W22-refused-and-charged.md#what-has-no-cure) that **stays**, as does [the rest of X44](../bugs/bug-X44-clock-waits-for-a-crowd-that-left.md#what-is-left). The others are **open** for as long as the [known issues](../../README.md#known-issues) list them |

## Limits that were written down after a failing run

| Commit | Limit | Outcome |
|---|---|---|
| `ed60cb64` | The pause for silent keys lasts at least a minute | The pause **stays** for keys that [leave unseen](../bugs/bug-X44-clock-waits-for-a-crowd-that-left.md#what-is-left), and is **removed** where a replica could know. Its length is a choice |
| `9570fda5` | Log time freezes after partitions too | **Removed:** [S1](../bugs/bug-S1-freezes-after-stalls.md) |
| `630d404a` | K2 and K3 happen "on a starved host" | That claim is withdrawn. K2 [was traced](../runs/loosened-checks-books.md#runs), and **stays**. [K3](../bugs/bug-K3-log-time-while-nothing-answered.md) has its own entry |
| `27d660ca` | Y1 no longer said that a storm went unsettled | The README says so again. **Open:** [one cause](../bugs/bug-Y1-freezes-on-separate-machines.md) of the freezes is fixed, and the run has not been repeated |
| `2544e775` on | Twelve open bugs had no test that is expected to fail | **Removed** for those that are fixed, and for X44, which has one. **Open** for those that have shown only at full size or were never staged, such as Y1 |
| `bbceb702`, `d31b0cfe` | The measured goodput under overload was taken out | It is in the manual again. The loss is **open**: [N7](../bugs/bug-N7-overloaded-gateway.md) |
| `0b698114` | A gateway may close new connections unread | [**Removed** without TLS](../bugs/bug-N7-overloaded-gateway.md). It **stays** before a handshake |
| `42377389` | A run that cannot grow for 5 s is given up | **Removed** where growing runs fill a server: [the oldest goes on](../bugs/bug-N1-runs-stall-together.md). **Open** where runs with stated limits do, and [that run is unpaid](../bugs/bug-N27-runs-that-are-not-paid.md) |
| `623d438d` | The leader waits up to 3 s more after an outage | Some wait **stays**, or the last parties to reconnect would pay for the outage. Its length is a choice. It now [passes to the next leader](../bugs/bug-N17-grace-is-not-handed-over.md) |
| `140ff548` | A lie stands once watchers have spent their share of the allowance | **Open,** as above |
| `356daf9c` | A listed price includes an ordered audit | This limits nothing, since that sum is what the buyer pays. [The check was wrong](../runs/eighteenth-check.md) |

## Limits that weakened a goal or the release before

| Goal | Limit | Outcome |
|---|---|---|
| What is acknowledged survives the loss of any two replicas | A refilling replica or a copy counts as lost, and a stolen replica can log a claim without its tokens | The first two **stay**, as above. The last is **open**, under [C2](../bugs/bug-C2-stolen-key.md) |
| | L3, L23, L26, C2, X13, X26 and X30 were no longer called bugs | The first five are known issues again. [X26](../bugs/bug-X26-undone-after-a-restart.md#the-last-half-second) is **removed**. So is [X30](../bugs/bug-X30-undone-or-outvoted.md#what-is-left), but for a fork by old images that 4,096 elections follow |
| Any watcher can catch a wrong answer | It must be admitted, and have free stake | **Stays,** as above |
| An answer is final only after its window | `--close-windows`; and silent seats hold finality up | The first is [**removed** as a default](../bugs/bug-N23-final-early-from-the-oldest-release.md). The second **stays**, and [has grown](../bugs/bug-N14-half-of-the-seats-pass-a-lie.md): a lie can wait for an absent seat only if right answers do |
| An honest party never loses | Only within an allowance | **Stays,** as above. A seat [no longer needs free stake](../bugs/bug-N13-decoys-tie-up-a-volunteer.md) to defend an absent server |
| Every game ends in a fixed number of rounds | A standby or a volunteer gives a cheater a second game | **Stays.** A defender that took over a game [could throw it](../runs/loosened-checks-disputes.md#what-a-standby-adds-in-the-test-of-quote), so each starts from the top, and a false one shows only by losing. **Open:** a standby costs the cheater nothing |
| A check takes about a millisecond | By a meter, without the disk, and timed only on request | As above. Timing on request was a choice, and is **open** |
| A 7B model, and days of retention | Seeded weights, and no run of days | **Open** |
| The same bits on every machine | The GPU's kernels for blocks and experts have run only emulated, and ARM only under QEMU | **Open** |
| A storm of 400,000 games | With no backlog and shared replays, on one machine | **Open.** The README now gives those conditions, and the miss on separate machines |
| Each of 5,000 users is sure of a place | Only 4,375 were | [**Removed**](../runs/loosened-checks-selling.md#a-place-for-each-user-3f16e4a2) |
