# Bugs

[The README](../../README.md#known-issues) lists the open ones. [known-issues](known-issues.md) is an early list, kept as it stood.

One file for each. L is lost data, W a wrong answer, C a crash, hang or hole, X another broken promise, and T a wrong or weak test. B numbers the finds of independent tests since `630d404a`, and N what only this journal had recorded. [bugs](bugs.md) has the earlier ones.
F, E and Q were found by independent tests and reviews of `36a35853`, and G by later ones. Each says who found it. *The first survey* is the set of independent reviews of `b373414`, each of one part, with an outside check and a reading of the project's own records.
A few commits that these files and the benchmarks name, such as `7467c958` and `d5d885da`, were drafts, and are not in the history. Those two lay between `551bab3a` and `321886f3`.

| | | Is any of it open? |
|---|---|---|
| [L1](bug-L1-same-name.md) | A replica that was replaced under the same host name was never shut out | No |
| [L2](bug-L2-move-taken-back.md) | Taking a move back let the old process vote with its old log | No |
| [L3](bug-L3-advice-that-loses-data.md) | The tools' own advice rolled back acknowledged writes | [As a limit](../../docs/guarantees.md#the-fault-model) |
| [L4](bug-L4-journal-rot.md) | One flipped bit in the state's journal gave other verdicts and balances | No |
| [L5](bug-L5-list-of-files.md) | A damaged list of files, or a missing file, made a replica deny acknowledged claims | No |
| [L6](bug-L6-undone-entries.md) | A replica whose applied entries were undone went on serving them | No |
| [L7](bug-L7-whole-disk-called-failed.md) | A whole disk was called failed, with advice to empty it | No |
| [L8](bug-L8-mirror-disk-and-restore.md) | A mirror missed a restore, or blamed the judge for its own disk | No |
| [L9](bug-L9-unflushed-names.md) | Names that were never flushed, and a backup older than its hash | No |
| [L10](bug-L10-log-length-taken-for-a-tear.md) | One flipped bit in the log passed for a torn tail | No |
| [L11](bug-L11-source-that-was-down.md) | A source that was down excused a later loss | No |
| [L12](bug-L12-founding-beside-a-judge.md) | An empty disk could take a judge for one that had yet to be founded | No |
| [L13](bug-L13-overlapping-amounts.md) | Of two `issue --add`, `stake` or `unstake` at once, one was confirmed and lost | No |
| [L14](bug-L14-backup-of-another-release.md) | `restore` confirmed a backup that no replica could run | No |
| [L15](bug-L15-two-restores.md) | A stalled restore erased a later one, and the judge served an empty ledger | No |
| [L16](bug-L16-two-replacements.md) | Of two `replace` commands at once, one was confirmed and lost | No |
| [L17](bug-L17-epoch-from-one-clock.md) | One host's clock could take the epoch back | [In part](../decisions/histories.md#which-history-came-last) |
| [L18](bug-L18-older-snapshot-wins.md) | After a kill, an older snapshot could take a newer one's place | No |
| [L19](bug-L19-outvoted-by-given-up-disks.md) | Three disks that a salvage gave up could condemn right replicas | No |
| [L20](bug-L20-whole-before-installed.md) | An empty disk was marked whole before its snapshot was installed | No |
| [L21](bug-L21-stalled-backup.md) | A stalled backup replaced a later one | No |
| [L22](bug-L22-vouch-for-a-restore.md) | A `vouch` for restored disks took the epoch back | No |
| [L23](bug-L23-second-vouch.md) | A `vouch` with an old image could take a used epoch, or a lower one | [As a limit](../../docs/guarantees.md#the-fault-model) |
| [L24](bug-L24-amended-twice.md) | A paused `operator audits` amended twice, and undid a later command | No |
| [L25](bug-L25-backup-over-a-key.md) | A backup replaced a key file | No |
| [L26](bug-L26-three-that-wake.md) | Three replicas that were given up woke, and confirmed a write | [As a limit](../../docs/guarantees.md#the-fault-model) |
| [L27](bug-L27-backup-of-an-accident.md) | A judge that was founded by accident replaced the lost one's backup | No |
| [L28](bug-L28-restored-and-whole.md) | A restored disk that joined a living judge was whole before it had caught up | No |
| [L29](bug-L29-outdated-source.md) | The source of a restore was whole again after another disk had stood in for it | No |
| [L30](bug-L30-stand-in-unannounced.md) | A stand-in acknowledged entries before its peers knew that it stood in | No: see [histories](../decisions/histories.md) |
| [W1](bug-W1-deaf-leader.md) | The clock ran while nobody could reach the judge | It costs the game, and [not the answer](bugs.md#closed-by-the-game-tree) |
| [W2](bug-W2-stuck-line.md) | A batch that was stuck beside its pulses never went another way | No |
| [W3](bug-W3-hung-follower.md) | A follower whose disk hung looked well for good | No |
| [W4](bug-W4-slow-reads.md) | A query was given up after 10 s, and asked again at the back of the line | No |
| [W5](bug-W5-starved-shard.md) | A challenger who chose answers by number made a server forfeit | No |
| [W6](bug-W6-deaf-after-restore.md) | A party that ran through a restore was deaf, and said that it was ready | No |
| [W7](bug-W7-standby-away.md) | A standby that restarted, or served several servers, lost their answers | No |
| [W8](bug-W8-unfunded-challenges.md) | Challenges that a watcher could not afford crowded out its auditor's | No |
| [W9](bug-W9-chosen-work.md) | Opponents chose work that was slower than the declared speed | No |
| [W10](bug-W10-swamped-seat.md) | The first seat is handed every waiting audit | No |
| [W11](bug-W11-buyer-kept-out.md) | Strangers kept a buyer from challenging while log time ran | No |
| [W11](bug-W11-forgotten-tokens.md) | A gateway that restarted forgot the tokens that a server had signed | No |
| [W12](bug-W12-crowd-starves-a-party.md) | Sixty bonded keys held an honest party under its guaranteed rate | No |
| [W13](bug-W13-two-keys.md) | One key's backlog made another key of the same process late | It costs the game, and [not the answer](bugs.md#closed-by-the-game-tree) |
| [W14](bug-W14-silent-decoys.md) | Silent decoys disarm a watcher | No |
| [W15](bug-W15-skipped-lies.md) | A watcher skipped lies | No |
| [W16](bug-W16-open-seats.md) | Open seats pass audited lies under the default terms | No |
| [W17](bug-W17-wrong-machine.md) | A party whose weights had gone bad went on staking | No |
| [W18](bug-W18-three-burdens.md) | An old seat, a drained stake and a short deadline | No |
| [W19](bug-W19-late-claims.md) | Three ways to lose an answer or its price, found by reasoning | No |
| [W20](bug-W20-wrong-tokenizer.md) | A gateway sold nonsense under another model's tokenizer | No |
| [W21](bug-W21-false-auditor.md) | A false auditor made a buyer pay for twelve answers | No |
| [W22](bug-W22-refused-and-charged.md) | Refused and charged, and retries that missed their answer | [A limit](../../docs/buy.md#paying-once) |
| [W23](bug-W23-small-wrong-answers.md) | Answers that did not fit, settings that were ignored, and a wrong server's name | No |
| [W24](bug-W24-narrow-ways-to-all-five.md) | The clock ran while no large packet got between the parties and any replica | No |
| [W25](bug-W25-away-past-the-allowance.md) | A party that is away for longer than its allowance loses | It costs the game, and [not the answer](bugs.md#closed-by-the-game-tree) |
| [W26](bug-W26-buried-audits.md) | A flood of audits buries a drawn lie | No |
| [W27](bug-W27-two-audits.md) | An audited purchase pays for two audits | No |
| [W28](bug-W28-only-followers.md) | A party that reaches only followers had no guaranteed rate | It costs the game, and [not the answer](bugs.md#closed-by-the-game-tree) |
| [W29](bug-W29-swamped-by-games.md) | A flood of caught lies buries a drawn one | No |
| [W30](bug-W30-bookmark-after-lost-entries.md) | A watcher kept its bookmark when the judge lost entries in the same epoch | No |
| [W31](bug-W31-spelt-out-control-tokens.md) | A message could pose as another turn | No |
| [W32](bug-W32-evidence-waits-in-line.md) | A contradiction waited behind other purchases' reads | No |
| [W33](bug-W33-dripped-past-the-window.md) | A server could keep its buyer listening until its claim was final | No: see [late-contradictions](../decisions/late-contradictions.md) |
| [W34](bug-W34-retry-overtakes.md) | A retry with no key could overtake its client's close, and pay again | No |
| [W35](bug-W35-retry-took-an-unpaid-purchase.md) | A retry with no key took an unpaid purchase while a paid one waited | No |
| [W36](bug-W36-stop-at-a-byte.md) | The stop string U+FFFD cut sound text | No |
| [W37](bug-W37-lost-with-their-replica.md) | The clock ran when parties were lost together with their replicas | No |
| [W38](bug-W38-stop-with-a-control-token.md) | A stop string with a control token and other text was ignored | No |
| [W39](bug-W39-pause-counted-against-a-retry.md) | A gateway's pause counted against a retry's five minutes | No |
| [W40](bug-W40-finds-lost-in-restarts.md) | A watcher that was restarted again and again lost lies that it had found | No |
| [W41](bug-W41-rollback-after-a-snapshot.md) | A mirror that had just taken a snapshot missed a rollback | No |
| [W42](bug-W42-file-gone-at-a-restart.md) | A gateway that was paused and then stopped forgot purchases that nobody had received | No |
| [W43](bug-W43-second-outage.md) | A second outage soon after a first held nothing | No |
| [W44](bug-W44-link-up-for-a-moment.md) | A link that came back for a moment ended every absence | No |
| [W45](bug-W45-retry-after-pruning.md) | The retry of an audited purchase got 422 once an answer's tokens were pruned | No |
| [W46](bug-W46-condemned-and-still-challenging.md) | A watcher that knew itself wrong still sent the challenges that had waited | No |
| [W47](bug-W47-given-up-line.md) | A line that its party had given up still answered the roll | No |
| [W48](bug-W48-challenger-gives-up.md) | `verify --challenge` quit during a stall of the judge | No |
| [W49](bug-W49-pruned-winner.md) | After a gap and a pruning, the explorer named a game's loser as its winner | No |
| [W50](bug-W50-slow-link.md) | A party with a round trip over a second could never connect | No |
| [W51](bug-W51-late-move-frees-the-lie.md) | A move that was refused as late took a lie off the watcher's bookmark | No |
| [W52](bug-W52-another-answers-pass.md) | After a restore, another answer's pass could end an audited purchase | No |
| [W53](bug-W53-standby-dropped.md) | An old process dropped the standby that its successor had named | No: see [process-numbers](../decisions/process-numbers.md) |
| [W54](bug-W54-start-on-a-slow-link.md) | On a slow link a watcher with a bookmark never finished its start | No |
| [W55](bug-W55-doubt-on-a-slow-link.md) | On a slow link sound lines were doubted, and their work was dropped | [In part](bugs.md#closed-by-the-game-tree) |
| [W56](bug-W56-standby-stopped-too-soon.md) | The guide had a standby stopped before it was needed | No |
| [W57](bug-W57-refund-behind-a-retry.md) | A retry that could afford nothing ended a purchase that another gateway went on with | No |
| [W58](bug-W58-edited-genesis.md) | One wrong digit in a cluster file made a lie final, or lost a right answer | No |
| [W59](bug-W59-audit-taken-at-its-end.md) | A lie was dropped if its audit was taken away just as it ended | No |
| [W60](bug-W60-moves-after-the-fall.md) | A watcher's moves on fallen answers held up its other moves | No |
| [C1](bug-C1-decoded-size.md) | A request was charged for its length, and not for what it became | No |
| [C2](bug-C2-stolen-key.md) | One replica's key file forged acts, moved the clock and stopped all five | [As a limit](../../docs/guarantees.md#the-fault-model) |
| [C3](bug-C3-crowd-stops-the-clock.md) | 512 idle stakes stopped log time for ever | No |
| [C4](bug-C4-narrow-leader.md) | Large packets were lost, and the judge stopped or ran on; with the judge's side of W2 | No |
| [C5](bug-C5-journals-pile-up.md) | The state's journals piled up after the last dispute | No |
| [C5](bug-C5-hung-follower-holds-the-log.md) | One hung follower stopped every leader from purging its log | No |
| [C6](bug-C6-parties-memory.md) | Cheap lies filled a watcher's memory, and steered orders a server's | No |
| [C7](bug-C7-refused-acts.md) | A key with no account filled the log | No |
| [C8](bug-C8-gateway-places.md) | One server or one API key took every place of a gateway | [Yes](../../README.md#known-issues) |
| [C9](bug-C9-lying-upstream.md) | A lying upstream took a mirror's or a watcher's memory, or filled a mirror's disk | No |
| [C10](bug-C10-hostile-model-files.md) | A model file aborted any role that opened it | No |
| [C11](bug-C11-unreadable-row.md) | A replica panicked on an unreadable row | No |
| [C11](bug-C11-panic-in-a-sale.md) | A panic in the engine ended a server's defence | No |
| [C12](bug-C12-forgotten-start.md) | A forgotten start shut its replica out | No |
| [C13](bug-C13-snapshot-put-off.md) | Open disputes put every signed snapshot off | No |
| [C14](bug-C14-flooders-backlog.md) | A flooder's own batches waited long after its flood | No |
| [C15](bug-C15-nested-outcomes.md) | One reply from a leader overflowed a follower's stack | No |
| [C16](bug-C16-shut-out-by-a-given-up-disk.md) | A disk that had been given up shut living replicas out | No |
| [C17](bug-C17-frames-keep-their-buffers.md) | Frames of one byte let strangers take gigabytes of a replica | No |
| [C18](bug-C18-false-entries-on-disk.md) | A lying source's entries stayed on a mirror's disk | No |
| [C19](bug-C19-snapshot-out-of-order.md) | A snapshot whose rows were out of order crashed its receiver | No |
| [C20](bug-C20-bad-signatures.md) | One account's bad signatures jammed the parties' port | No |
| [C21](bug-C21-conflict-with-nothing.md) | One follower's answer aborted its leader | No |
| [C22](bug-C22-filler-read-as-a-row.md) | One query from a stranger aborted any replica | No |
| [C23](bug-C23-reads-given-up-in-line.md) | Purchases gave up in a long line of reads, and none ever ended | No |
| [C24](bug-C24-log-that-fails.md) | A log that could not be written ended or hung any role | No |
| [C25](bug-C25-clock-before-1975.md) | A host whose wall clock was before 1975 could not reach the judge | No |
| [C26](bug-C26-locked-archive.md) | An explorer's reads kept its mirror from starting | No |
| [X1](bug-X1-list-of-pages.md) | A check passes 1 ms among very many challengers | No |
| [X2](bug-X2-default-chat.md) | A chat with no `max_tokens` always got 503 on `up --model gemma3` | No |
| [X3](bug-X3-locked-out-buyer.md) | A server shut an honest buyer out for ten minutes | No |
| [X4](bug-X4-guides-and-unit.md) | An ignored variable, the shipped unit, and three false statements | No |
| [X5](bug-X5-documents-disagree.md) | The documents disagreed with each other, and with the code | No |
| [X6](bug-X6-kernels-on-no-gpu.md) | The present kernels had never run on a GPU | No |
| [X7](bug-X7-slow-start-in-a-flood.md) | A start was slow in a flood of queries | No |
| [X8](bug-X8-cheap-delay.md) | A seat buys delay below its price | [Yes](../../README.md#known-issues) |
| [X9](bug-X9-held-for-ever.md) | A seat holds an answer that it can never audit | No |
| [X10](bug-X10-swamped-for-ever.md) | A former seat holds audits by staying swamped | [Yes](../../README.md#known-issues) |
| [X11](bug-X11-counted-twice.md) | One replica counted twice, and two could be given one address | No |
| [X12](bug-X12-judge-of-another-release.md) | Nothing said that the judge ran another release | No |
| [X13](bug-X13-stale-upstream.md) | An upstream from before a restore stopped every new mirror | No |
| [X14](bug-X14-receipt-with-other-tokens.md) | A saved receipt passed with other tokens | No |
| [X15](bug-X15-up-cut-short.md) | A first `up` that was cut short left a directory that it refused | No |
| [X16](bug-X16-displaced-offer.md) | A server that came back after a stand-in sold nothing | No |
| [X17](bug-X17-unsigned-retry.md) | The response to a retry could not be saved as a receipt | No |
| [X18](bug-X18-slow-after-a-split.md) | Log time stood still for longer than the simulator allows | No |
| [X19](bug-X19-silence-outlasts-a-goodbye.md) | A saved silence outlasts the party's goodbye at another replica | No: see [process-numbers](../decisions/process-numbers.md) |
| [X20](bug-X20-archive-without-its-warning.md) | A stopped mirror's new archive said that nothing was wrong | No |
| [X21](bug-X21-pause-gives-400.md) | A gateway that was paused refused valid requests for good | No |
| [X22](bug-X22-keyless-422.md) | After a restart, a request with no key got 422 | No |
| [X23](bug-X23-error-names-the-lie.md) | The 503 of an audited purchase named the wrong answer | No |
| [X24](bug-X24-no-auditor-called-unsound.md) | A server that saw no auditor was said to have made an unsound claim | No |
| [X25](bug-X25-no-ruling-after-a-gap.md) | After a gap, the explorer could have a step proof and show no ruling | No |
| [X26](bug-X26-undone-after-a-restart.md) | A restarted replica wrote over its undone entries, and did not stop | No |
| [X27](bug-X27-killed-init.md) | A killed `init` left keys on which the next failed | No |
| [X28](bug-X28-signatures-that-never-come.md) | A mirror waited two minutes for signatures that nobody could give | No |
| [X29](bug-X29-far-replicas.md) | Replicas that are 150 ms apart lose their leader again and again | No |
| [X30](bug-X30-undone-or-outvoted.md) | A replica with undone entries said that its state was not the quorum's | No |
| [X31](bug-X31-unstaking-overtaken-by-a-fee.md) | `unstake --all` failed among open games, and asked for more stake | No |
| [X32](bug-X32-threads-on-a-busy-machine.md) | On a busy machine, a server on several threads was ten times slower than on one | No |
| [X33](bug-X33-restored-on-three-hosts.md) | A restore on three or more hosts stopped a sound replica | No |
| [X34](bug-X34-two-more-freezes.md) | Log time stood still for over five seconds after a run of faults | No |
| [X35](bug-X35-old-file-on-an-empty-disk.md) | One start with an old cluster file shut an empty disk out for good | No |
| [X36](bug-X36-narrow-for-ever.md) | Once some looks were late, a busy buyer never caught up | No |
| [X37](bug-X37-stopped-as-it-starts.md) | A watcher that was stopped as it started kept its seat | No |
| [X38](bug-X38-staked-again.md) | A watcher's restart staked again what had been unstaked | No |
| [X39](bug-X39-no-data-directory.md) | A watcher that could not make its data directory did not start | No |
| [X40](../runs/attack-on-the-tree.md#x40-a-false-volunteer-past-its-cap) | A false volunteer past its cap outlasted the quoted bound | No |
| [X41](../runs/game-tree-simulation.md#two-followers-that-need-a-snapshot) | Log time stands for 5 s while two followers need a snapshot | No |
| [X42](../runs/game-tree-simulation.md#a-standby-that-seemed-to-play-for-a-lie) | The simulator blamed an honest standby for a cheater's moves | No |
| [X43, X44](crowd-after-outage.md) | After a long outage, a crowd seemed to keep a watcher out, or the clock paused, too long | [X44](../../README.md#known-issues) |
| [S1](../runs/fresh-seeds.md) | Log time stands for over 5 s after stalls | No |
| [X45](bug-X45-idle-and-full.md) | An idle server refused long or steered orders for good | No |
| [Y1](../runs/real-fleet.md) | At scale, log time stalls and a storm is not settled | No |
| [Y2](bug-X45-idle-and-full.md#what-is-left) | Three gaps in a server's count of shortfalls | No |
| [Y3, Y4](../runs/last-review.md) | An altered salt verifies; a second publishing reports success | No |
| [K1 to K4](../runs/eighteenth-check.md#still-open) | Four untraced findings of the last outside check | No |
| [X46](../decisions/gateway-log.md) | A damaged log let a retry pay twice | No |
| [U1](../decisions/upgrade-from-the-oldest.md#u1-still-open) | A retry across an upgrade gets a 422 if the new grammar lacks its old output | No |
| [RF1, RF2](../runs/real-fleet.md) | With 4,000 servers, log time can crawl without recovering; streamed purchases start late under load | No |
| [B1](bug-B1-full-disk-lifts-limits.md) | A full disk lifted every limit | No |
| [B2](bug-B2-books-filed-by-address.md) | The books were filed by address, in a cache | No |
| [B3](bug-B3-damaged-log-resets-spending.md) | A damaged log reset all spending | No |
| [B4](bug-B4-rebought-answers-not-logged.md) | Answers bought after a failed audit were not logged | No |
| [B5](bug-B5-retries-cross-api-keys.md) | Retries crossed API keys | No |
| [B6](bug-B6-answer-of-unknown-owner.md) | A key read and published another's prompt | No |
| [B7](bug-B7-draining-server-is-deaf.md) | After SIGTERM, a server billed the whole limit | No |
| [B8](bug-B8-stall-at-a-stop-string.md) | A stall of 5 s billed the whole limit past a stop string | No |
| [B9](bug-B9-retry-at-a-new-price.md) | After a change of price, a retry could not end its sale | No |
| [B10](bug-B10-books-keep-undone-history.md) | The books kept a history that a restore had undone | No |
| [B11](bug-B11-retry-at-a-peer.md) | A prompt retry at a peer paid twice | No |
| [B12](bug-B12-close-crosses-first-chunk.md) | A close that crossed the first chunk paid twice | No |
| [B13](bug-B13-refused-request-buys-choices.md) | A request that got a 422 paid for its further choices | No |
| [B14](bug-B14-limit-passed.md) | A key passed its limit | No |
| [B15](bug-B15-retry-after-a-faulty-keys-file.md) | A retry after `api_keys_unreadable` got an earlier call's answer | No |
| [B16](bug-B16-faulty-keys-file.md) | A commented key bought, and one accent suspended all | No |
| [B17](bug-B17-webhook-starved.md) | Sixteen refused events stopped all later ones | No |
| [B18](bug-B18-seed-minus-one.md) | A keyed retry with `seed` -1 got a 422 after an upgrade | No |
| [B19](bug-B19-a-lost-servers-answers-and-the-cap.md) | A lost server's right answers fell at a watcher's cap | No |
| [B20](bug-B20-a-watcher-that-is-admitted-late.md) | A watcher that was admitted late never did what it had heard of before | No |
| [B21](bug-B21-a-standby-that-is-named-late.md) | A standby that was set up during its server's outage never defended | No |
| [B22](bug-B22-a-watcher-that-is-admitted-again.md) | A watcher that was removed and admitted again let lies become final | No |
| [B23](bug-B23-lies-pending-at-an-upgrade.md) | Lies that were pending at an upgrade waited for no seat | No |
| [B24](bug-B24-a-standby-lost-its-stake.md) | A server could make its former standby lose its stake | No |
| [B25](bug-B25-outbox-claim-deleted.md) | A restarted server deleted a finished run's claim | No |
| [B26](bug-B26-sighup-ends-roles.md) | SIGHUP ended a server, a watcher or a replica | No |
| [B27](bug-B27-a-volunteers-allowance.md) | A volunteer lost its bond inside the allowance that it reported | No |
| [B28](bug-B28-a-restarted-watcher-lost-its-seat.md) | A watcher that was restarted on empty and old disks lost its seat | No |
| [B29](bug-B29-a-restart-staked-again.md) | A restart staked again what had been unstaked | No |
| [B29](bug-B29-stake-left-by-verify.md) | `verify --challenge` left credits staked, and did not say so | No |
| [B30](bug-B30-checked-answers-counted-as-missed.md) | A restarted watcher counted answers that it had checked as missed | No |
| [B31](bug-B31-json-forced-into-a-call.md) | JSON in an ordinary answer was forced into a call | No |
| [B32](bug-B32-requests-that-exhaust-memory.md) | One small request exhausted a gateway's memory | No |
| [B33](bug-B33-schema-escapes-its-deadline.md) | A schema escaped the deadline of 2 s | No |
| [B34](bug-B34-loose-arguments-garbled.md) | One strict tool garbled the arguments of the others | No |
| [B35 and Y3](bug-B35-receipts-of-choices.md) | `verify` passed forged receipts of choices, and a changed salt | No |
| [B36](bug-B36-message-forges-a-turn.md) | A message could forge a system turn | No |
| [B37](bug-B37-long-integers-rounded.md) | A long integer in a call was rounded | No |
| [B38](bug-B38-end-token-printed.md) | An end token was printed | No |
| [B39](bug-B39-damaged-hub-cache.md) | One flipped bit in the hub's cache changed the model | [As a limit](../../docs/guarantees.md#the-fault-model) |
| [B40](bug-B40-files-read-otherwise.md) | A model's files were read otherwise than `transformers` reads them | [As a limit](../../docs/guarantees.md#the-fault-model) |
| [B41](bug-B41-marks-that-are-control-tokens.md) | Calls and reasoning vanished where their marks are control tokens | [Yes](../../README.md#known-issues) |
| [B42](bug-B42-empty-answer-after-reasoning.md) | A paid answer was empty, by way of its reasoning | No |
| [B43](bug-B43-prompts-unlike-the-templates.md) | Prompts differed from the template's | No |
| [B44](bug-B44-supported-requests-refused.md) | Supported requests got a 400 | No |
| [B45](bug-B45-answer-shows-no-text.md) | `answer --key` showed no text for a model with a `--name` | No |
| [B45](bug-B45-detokenize-drops-control-tokens.md) | `/detokenize` dropped control tokens | No |
| [B46](bug-B46-explorer-says-false-things.md) | The explorer says false things | No |
| [B47](bug-B47-smaller-faults-of-text.md) | Smaller faults of requests, schemas and imports | No |
| [B48](bug-B48-batch-deadlocks-on-trust.md) | A batch deadlocked on trust, and its user was shut out | No |
| [B49](bug-B49-burst-cuts-every-sale.md) | A burst of long prompts cut every sale of a gateway | No |
| [B50](bug-B50-batch-expires-whole.md) | A slow server admitted a batch that then expired whole | No |
| [B51](bug-B51-change-of-price.md) | A change of price failed waiting requests, and `/health` | No |
| [B52](bug-B52-commit-forgotten-at-restart.md) | Five running replicas that never commit again | No |
| [B53](bug-B53-key-file-reads-prompts.md) | A replica's key file alone read every prompt | No |
| [B54](bug-B54-slow-disk-keeps-the-lead.md) | A leader whose disk alone was slow kept the lead | No |
| [B55](bug-B55-sigterm-waits-for-the-disk.md) | SIGTERM waited for a slow disk | No |
| [B56](bug-B56-tls-repeats-an-answer.md) | Under TLS, a new request got an answer that had been delivered | No |
| [B57](bug-B57-backup-replaces-the-only-copy.md) | A backup replaced the only copy of other data | No |
| [B58](bug-B58-leader-on-a-slow-link.md) | A leader on a slow link stopped the judge | No |
| [B59](bug-B59-mirror-misses-texts-silently.md) | A mirror that was down lost public texts, and did not say so | [As a limit](../../docs/guarantees.md#the-fault-model) |
| [B60](bug-B60-restore-blamed-on-replicas.md) | `verify` blamed honest replicas for a restore | No |
| [B61](bug-B61-constrained-answer-in-reasoning.md) | A constrained answer came back as reasoning | No |
| [B62](bug-B62-responses-splits-a-turn.md) | `/v1/responses` made two turns of its own output | No |
| [B63](bug-B63-relayed-stream-of-choices.md) | OpenAI's Node SDK cannot read a relayed stream of several choices | No |
| [B64](bug-B64-slow-purchase-after-an-upgrade.md) | After an upgrade, a slow purchase failed and was charged | No |
| [B65](bug-B65-one-unlisted-server.md) | One retired server failed a whole `provider.only` | No |
| [B66](bug-B66-healthy-with-no-server.md) | An idle gateway stayed healthy with no server | No |
| [B67](bug-B67-abandoned-answer-kept.md) | Any refusal kept an abandoned answer on offer | No |
| [B68](bug-B68-upgrade-makes-copies-whole.md) | An upgrade made old copies of disks whole | No |
| [B69](bug-B69-empty-host-refused-in-an-upgrade.md) | A host that joins an upgrade late, on an empty directory, is refused | No |
| [B70](bug-B70-undo-refused-for-a-started-mirror.md) | `upgrade --undo` refuses a mirror that has merely been started | No |
| [B71](bug-B71-no-leader-after-hand-over.md) | A command just after a hand-over found no leader | No |
| [B72](bug-B72-stopped-short-and-paid.md) | A server can stop short of any stop string, and be paid | No |
| [B73 to B82](bug-B73-to-B82-after-the-books.md) | What the new books broke | No |
| [B83 and B85](bug-B83-prefill-loses-text.md) | A prefill lost the system prompt, or its own reasoning | No |
| [B84](bug-B84-text-after-a-result-refused.md) | Ministral refused a user's text after a tool's result | No |
| [B87 and B88](bug-B87-B88-unfit-heirs.md) | A slow leader chose an unfit heir | No |
| [B91 to B98](bug-B91-to-B98-after-the-later-fixes.md) | What the gateway's later fixes broke | No |
| [B99](bug-B99-refusals-wait-for-the-disk.md) | A gateway's refusals wait for its disk | No |
| [K1](bug-K1-refund-missed.md) | Refunds of right answers stayed counted as spent | No |
| [K3](bug-K3-log-time-while-nothing-answered.md) | Log time gained 4 s while a recorder got no reply | No |
| [K4](bug-K4-mirror-stops-after-salvage.md) | A mirror stopped after a salvage that lost nothing | No |
| [N1](bug-N1-runs-stall-together.md) | Long chats with no limit stalled together | No |
| [N2](bug-N2-last-credits.md) | A call fails at its user's last credits | [Yes](../../README.md#known-issues) |
| [N3](bug-N3-short-answer-for-a-reused-key.md) | With no length limit, a short answer passes for a whole one | [As a limit](../../docs/guarantees.md#the-fault-model) |
| [N4](bug-N4-retry-of-a-try-that-never-arrived.md) | A retry whose first try never arrived gets another call's answer | No |
| [N6](bug-N6-stop-strings-a-server-misses.md) | Tokens past a stop string that a server does not see, or ignores | [As a limit](../../docs/guarantees.md#the-fault-model) |
| [N7](bug-N7-overloaded-gateway.md) | An overloaded gateway loses goodput, and closes connections unread | [Yes](../../README.md#known-issues) |
| [N8](bug-N8-ten-thousand-streams.md) | Of 11,000 streams, 5,628 ended whole | No |
| [N9](bug-N9-orders-kept-out.md) | What is left of X45 | [Yes](../../README.md#known-issues) |
| [N10](bug-N10-balance-spent-elsewhere.md) | No 402 for a balance that was spent elsewhere | [Yes](../../README.md#known-issues) |
| [N11](bug-N11-held-text-dropped.md) | An answer that ended in `length` lost its last characters | No |
| [N12](bug-N12-payouts-to-the-wrong-party.md) | A payout can go to a party that did not earn it | No |
| [N13](bug-N13-decoys-tie-up-a-volunteer.md) | Decoys can leave a watcher unable to defend a lost server | No |
| [N14](bug-N14-half-of-the-seats-pass-a-lie.md) | Seats that check nothing can pass a lie | No |
| [N15](bug-N15-payments-wait-for-absent-seats.md) | A payment can wait for seats that have gone | No |
| [N16](bug-N16-all-dial-all.md) | Parties that all dial every replica can slow the clock | No |
| [N17](bug-N17-grace-is-not-handed-over.md) | The grace after an outage does not pass to the next leader | No |
| [N18](bug-N18-a-volunteer-with-no-verdict.md) | A volunteer can have no verdict for a few ticks | No |
| [N19](bug-N19-small-disks-beside-a-large-one.md) | Three small disks could fill beside a large one | No |
| [N20](bug-N20-mirror-stops-after-two-vouches.md) | A mirror stops after two true vouches | No |
| [N21](bug-N21-salvage-keeps-claims-without-tokens.md) | A salvage can keep claims whose tokens are gone | No |
| [N22](bug-N22-second-founding.md) | An old image of the operator's directory founds a second judge | [As a limit](../../docs/guarantees.md#the-fault-model) |
| [N23](bug-N23-final-early-from-the-oldest-release.md) | An upgrade from 81b9cd0 makes pending answers final early | No |
| [N24](bug-N24-cheating-that-costs-nothing.md) | Two kinds of cheating cost nothing | [Yes](../../README.md#known-issues) |
| [N25](bug-N25-prefixes-shared-by-api-keys.md) | API keys of one user shared cached prefixes | No |
| [N26](bug-N26-hung-file-system.md) | A hung file system holds up a gateway | No |
| [N27](bug-N27-runs-that-are-not-paid.md) | A server can do work that is never paid | [Yes](../../README.md#known-issues) |
| [N28](bug-N28-misleading-messages.md) | Three messages misled | No |
| [N29](bug-N29-regions-has-never-passed.md) | The workload `regions` had never passed | No |
| [N30](bug-N30-templates-unlike-transformers.md) | A few templates and characters differ from `transformers` | [Yes](../../README.md#known-issues) |
| [N31](bug-N31-stuck-purchase.md) | A repeated request stays with a purchase that its server cannot claim | No |
| [RF2](bug-RF2-slow-keyed-streams.md) | Keyed streams seemed slow under load | No |
| [P15](bug-P15-vote-before-catching-up.md) | A replica voted before it had caught up, and answers before it has every token | [Yes](../../README.md#known-issues) |
| [RF1](bug-RF1-charge-never-falls.md) | A connection stayed charged for its longest message | No |
| [U1](bug-U1-earlier-output-outside-the-grammar.md) | A retry across an upgrade is refused if the new grammar lacks its output | No |
| [X44](bug-X44-clock-waits-for-a-crowd-that-left.md) | Log time waits a minute for a crowd that has left | [Yes](../../README.md#known-issues) |
| [C40](bug-C40-a-crowds-last-turns.md) | Log time waited for a crowd that had got in and left | No |
| [Y1](bug-Y1-freezes-on-separate-machines.md) | Log time froze for up to 17 s on separate machines | [Yes](../../README.md#known-issues) |
| [Y2](bug-Y2-shortfalls-are-underrated.md) | A server can underrate the work of its defence | No |
| [Y4](bug-Y4-publishing-twice.md) | A second publication reported success after the tokens had expired | No |
| [B90](bug-default-date.md) | A template is told that it is 2026-01-01 | No |
| [B89](bug-retry-of-a-changed-request.md) | A retry across the upgrade misreported its usage, or is refused | No |
| [Watchers](bug-watchers-unfit-or-on-another-model.md) | Three faults of a watcher that is unfit, or is on another model | No |
| [Places](one-request-a-user.md) | A gateway with thousands of users held each to one request at a time | No |
| [T1](bug-T1-clock-readings.md) | The rule on clock readings fails sound runs | [Yes](../../README.md#known-issues) |
| [B210](bug-B210-checks-billed-for-the-store.md) | A preempted check was billed for the store | No |
| [T2](bug-T2-unfinished-purchases.md) | `load` took every unfinished purchase for a right answer | No |
| [T3](bug-T3-one-connection.md) | `tollgate load` made its own honest servers forfeit | No |
| [T4](bug-T4-overtaken-batches.md) | `answered` could fail a flooder whose batches waited behind its own | No |
| [T5](bug-T5-checks-that-cannot-fail.md) | Checks that could not fail, and tests that CI never ran | No |
| [T6](bug-T6-untraced-failures.md) | Failures that were never traced | [Yes](../../README.md#known-issues) |
| [T7](bug-T7-false-alarms-of-the-outside-check.md) | The outside check raised false alarms | No |
| [T8](bug-T8-parties-that-fell-silent.md) | A test's parties could fall silent before their replicas stopped | No |
| [T9](bug-T9-gateway-tests-on-a-starved-machine.md) | Three tests of the gateway failed or hung on a starved machine | No |
| [T10](bug-T10-inlining.md) | A check's count of instructions depended on how the build was split | No |
| [T11](bug-T11-drain-lengthens-a-pause.md) | The outside check kept a party away for too long, and excused too many second payments | No |
| [T12](bug-T12-tests-that-raced.md) | Two tests of the gateway lost races on a busy machine | No |
| [T13](bug-T13-a-pick-out-of-order.md) | A listing that was older than a challenge ended its game | No |
| [T14](bug-T14-two-tests-of-recovery-fail-by-chance.md) | Two tests of the judge's recovery failed by chance, one of them for split votes between regions | No |
| [T15 and others](bug-small-faults-of-the-gateway.md) | Divided choices, marks that were not sent, other small faults of the gateway, and tests on a slow machine | [Yes](../../README.md#known-issues) |
| [A circular wait](bug-clock-waits-for-a-party-that-waits-for-it.md) | The clock waited for parties that were waiting for the clock | No |
| [B100 and B101](bug-B100-calls-inside-structured-answers.md) | A structured answer was read as a call that no schema had held | No |
| [B102 to B109](bug-B102-to-B109-prompts-and-files.md) | More prompts and files that were misread | No |
| [B111 to B117](bug-B111-to-B117-hang-ups-and-reused-keys.md) | Hang-ups, unsent orders and reused keys | No |
| [B120 to B125](bug-B120-to-B125-prices-and-waits.md) | Prices that differ or change, and waits | No |
| [B190](bug-B190-lane-that-slows-down.md) | A server that slows down loses the runs that it has taken | No |
| [B191](bug-B191-real-market.md) | `real-market` had never passed | No |
| [Leads about selling](leads-selling.md) | Prices, joined sales and quotes | No |
| [B126](bug-B126-free-tokens.md) | Tokens for nothing, again and again | No |
| [B127](bug-B127-offers-aim-a-gateway.md) | Offers could have a gateway scan public addresses | [Yes](../../README.md#known-issues) |
| [B130](bug-B130-an-accomplices-early-pass.md) | An accomplice's early pass delivered a wrong audited answer | [As a limit](../../docs/guarantees.md#the-fault-model) |
| [B131](bug-B131-a-watcher-named-as-a-standby.md) | A watcher that was named as a standby volunteered in vain | No |
| [B220](bug-B220-a-seats-report-held-its-own-stake.md) | A seat's report held the timeouts that would have freed its stake | No |
| [B221](bug-B221-a-new-seat-skipped-waiting-lies.md) | A new seat passed over lies that still waited for an old one | No |
| [B222](bug-B222-a-wrong-orphan-was-dropped.md) | A watcher found a late server's answer wrong, and did not challenge it | No |
| [B140](bug-B140-backup-refuses-its-own-file.md) | After two true vouches, `backup` refused its own file | No |
| [B141](bug-B141-a-failed-read-loses-tokens.md) | A read that failed once could lose tokens for good | No |
| [B142](bug-B142-restore-admits-a-removed-reader.md) | A restore let a removed reader read again | No |
| [B143](bug-B143-restore-lists-no-earlier-receipts.md) | A restore of an old backup left its receipts unverifiable | No |
| [B144](bug-B144-ports-take-the-stores-files.md) | Strangers could use up a replica's files | No |
| [B145](bug-B145-third-disk-fills.md) | Claims went on once two of three short disks were full | No |
| [B146](bug-B146-hung-reads-keep-a-laggard-out.md) | A leader whose reads hung kept a laggard out | No |
| [B147](bug-B147-json-blames-replicas-for-a-restore.md) | `verify --json` blamed replicas for a restore | No |
| [B148](bug-B148-vouch-for-disks-that-were-given-up.md) | A vouch for disks that a salvage had given up confirmed what was then lost | No |
| [B200](bug-B200-signed-reads-never-expired.md) | A signed read never expired | No |
| [B201](bug-B201-removal-between-two-restores.md) | A removal between two restores was lost | No |
| [B241](bug-B241-an-election-that-never-ended.md) | Voters on slow disks never elected a leader | No |
| [B250](bug-B250-expired-tokens-outlast-restarts.md) | Expired tokens stayed at a replica that kept restarting | No |
| [B251](bug-B251-a-barred-reader-could-not-move.md) | A reader that was barred after a restore could not play its games | No |
| [B150](bug-B150-blocked-leader-keeps-the-lead.md) | One replica's port or queue could stop log time for good | No |
| [B151](bug-B151-failover-waits-for-the-clock.md) | Clients waited for a clock that was waiting for them | No |
| [B170](bug-B170-permit-does-not-readmit.md) | A permit did not admit a watcher that had been removed | No |
| [B163](bug-B163-large-bound-taken-as-exclusive.md) | A bound such as `1e19` was taken as exclusive | No |
| [B230](bug-B230-a-cheater-whose-claim-is-refused.md) | The test of the SDKs failed about one run in a hundred | No |
| [B233 to B235](bug-B233-to-B235-holds-and-deleted-keys.md) | Credits were held twice, and a deleted key went on ordering | No |
| [B236](bug-B236-a-sale-that-nothing-woke.md) | A sale stood still for good at the end of its advance | No |
| [B301](bug-B301-a-lie-became-final-in-a-simulated-run.md) | A lie became final in a simulated run | No |
| [B300](bug-B300-a-replaced-replica-wakes-ready.md) | A replaced replica can say that it is ready just after it wakes | No |
| [B299](bug-B299-a-restarted-seat-held-its-report-and-was-lost.md) | A restarted watcher held its report back, and lost its seat within its allowance | No |
| [B298](bug-B298-a-closed-stream-paid-as-one-token.md) | A closed stream whose server is cut off was paid for as one token | No |
| [B263](bug-B263-a-barred-seat-reads-new-audits.md) | A barred reader's seat reads prompts that were sold after its removal | No |
| [B297](bug-B297-the-old-judge-inherited-bind.md) | An upgrade's old judge inherited the variable that opens it to parties | No |
| [B296](bug-B296-an-upgraded-mirror-mixed-two-histories.md) | An upgraded mirror mixed two histories | No |
| [B295](bug-B295-one-overturned-choice-stranded-the-rest.md) | One overturned choice stranded the others, which were paid for | No |
| [B294](bug-B294-a-server-exited-at-a-restore.md) | A server exited at a restore that undid its account | No |
| [B293](bug-B293-voided-collateral-shown-as-lost.md) | The explorer showed a voided answer's collateral as lost | No |
| [B292](bug-B292-a-backup-replaced-the-only-copy-of-tokens.md) | A backup that lacked tokens replaced their only copy | No |
| [B291](bug-B291-a-seats-allowance-in-no-gauge.md) | A seat's spent allowance was in no gauge | No |
| [B290](bug-B290-a-vouch-admitted-a-removed-reader.md) | A vouch let a removed reader read again | No |
| [B238](bug-B238-stated-limit-sold-for-nothing.md) | A stated limit that filled the context was sold for nothing | No |
| [B239](bug-B239-second-gateway-copied-the-books.md) | A second gateway copied the books of a running one | No |
| [B240](bug-B240-bound-with-a-fraction-rounded-outwards.md) | A large bound with a fraction or an exponent was rounded outwards | No |
| [B270](bug-B270-retry-of-a-voided-answer.md) | The retry of a voided answer got a 422 | No |
| [B271](bug-B271-choices-that-missed-a-hang-up.md) | Some choices of a closed stream ran to their limit | No |
| [B272](bug-B272-cut-answer-whole-after-a-full-disk.md) | A cut answer was given out as whole after a full disk | No |
| [B273](bug-B273-audited-stream-on-a-hung-disk.md) | A closed stream with an audit ran to its limit while the disk hung | No |
| [B274](bug-B274-closed-stream-held-from-a-peer.md) | A closed stream that was whole was paid for again at a peer | No |
| [B275](bug-B275-cleaned-cache-paid-twice.md) | A retry paid twice after the cache was cleaned under a running gateway | No |
| [B276](bug-B276-retry-of-an-unlogged-call.md) | On a full disk, an SDK's retry got an earlier call's answer | No |
| [B277](bug-B277-cleaned-cache-revived-a-purchase.md) | Cleaning the cache brought back a purchase that a peer had delivered | No |
| [B278](bug-B278-410-beside-a-choice-on-order.md) | A keyed retry got a 410 while another choice was on order | No |
| [B279](bug-B279-key-reused-with-an-audit.md) | A key that was reused with an audit paid for choices that it never got | No |
| [B237](bug-B237-closed-stream-paid-whole-twice.md) | A closed stream whose server was cut off was paid whole twice | No |
| [B242](bug-B242-a-watcher-reported-past-lost-tokens.md) | A watcher reported past lies whose tokens were lost | No |
| [B243](bug-B243-what-a-void-cost.md) | A void cost a buyer its audit, and a volunteer its bond | No |
| [B260](bug-B260-a-long-tick-forgot-an-outage.md) | A long tick made the judge forget an outage | No |
| [B261](bug-B261-a-long-tick-failed-purchases.md) | A long tick failed sound purchases | No |
| [B262](bug-B262-a-void-answer-held-up-reads.md) | A void answer held up reads while a replica was down | No |
| [B264](bug-B264-a-restarting-voter-ends-slow-installs.md) | A voter that keeps restarting ends the others' slow installs | No |
| [B265](bug-B265-a-pause-ended-every-transfer.md) | A candidate's short pause ended every transfer | No |
| [B266](bug-B266-a-replica-stops-purging-its-log.md) | A replica stops purging its log | No |
| [B231, B232](bug-B231-B232-adapters-and-hubs-under-a-path.md) | An adapter was ignored, and a hub under a path failed | No |
| [B47](bug-B47-smaller-faults-of-settings.md) | Smaller faults of settings and tokenizers | No |
| [B47](bug-B47-stop-string-in-reasoning.md) | A stop string matched inside reasoning | No |
| [B74](bug-B74-only-books-in-a-cache.md) | A named cache held the only books | No |
| [B79, B94 and the rest of B13](bug-B79-choices-paid-in-part.md) | Requests with several choices | No |
| [B80](bug-B80-undone-answer-claimed-again.md) | An answer that a restore has undone could be claimed past its key's limit | No |
| [B161, B162](bug-B161-B162-retries-across-midnight.md) | Retries across midnight | [Yes](../../README.md#known-issues) |
| [B180 to B188](bug-B180-to-B188-books-and-closed-streams.md) | The books, and closed streams; and [the leads](leads-books.md) beside them | No |
| [B81](bug-B81-paused-peer.md) | A paused gateway stopped those that share its books | No |
| [B93, B97 and B110](bug-B93-log-paired-by-inode.md) | Purchases that were only in the write-ahead log | No |
| [S1](bug-S1-freezes-after-stalls.md) | Log time stood for over 5 s after stalls, clock jumps and cuts | No |
| [B119](bug-B119-stream-withheld-after-a-closed-one.md) | A stream is withheld after a like one that stalled and was closed | No |
| [B280](bug-B280-a-standbys-verdict-taken-for-a-loss.md) | The simulator took a standby's verdict for its server's loss | No |
| [B281](bug-B281-floods-slow-log-time.md) | Floods slow log time | [Yes](../../README.md#known-issues) |
| [B282](bug-B282-indented-cluster-file.md) | An indented cluster file was accepted | No |
| [B283](bug-B283-backup-refused-after-an-upgrade-and-a-vouch.md) | A backup was refused after an upgrade and a vouch | No |
| [B284](bug-B284-texts-missed-in-a-gap.md) | Texts that a mirror missed in a gap were not counted | No |
| [B285](bug-B285-flaky-purchases-in-tests.md) | Tests that failed once each on a starved host | No |
| [E1 to E7](bug-E1-E7-the-explorer.md) | The explorer says things that are not so | [Yes](../../README.md#known-issues) |
| [F1](bug-F1-listing-what-is-owed.md) | A party that came back made none of its owed moves until it had listed them all | [Yes](../../README.md#known-issues) |
| [F2, Q24](bug-F2-slow-reads-of-tokens.md) | Log time ran on while the judge was slow to hand out tokens | [Yes](../../README.md#known-issues) |
| [F3, F4](bug-F3-F4-a-party-changes-its-model.md) | A party changed its model by itself, and a mended template changed its weights | No |
| [F5 and F12](bug-F5-scrub-read-a-cache.md) | The scrub read a cache, and direct writes assumed sectors of 4 KiB | No |
| [F6, F7, F8, F59 and F60](bug-F6-a-peers-slow-disk.md) | Waits that a peer's slow disk outlasted | No |
| [F9, F10 and F11](bug-F9-cancelled-calls.md) | A cancelled call left its work behind | No |
| [F13](bug-F13-siege-memory.md) | A siege of 400,000 games took replicas past 1 GiB | No |
| [F14 to F18, F25 and G1](bug-F14-F18-F25-G1-two-homes.md) | Books with two homes | No |
| [F19, F21 to F24, F29 and G2](bug-F19-F24-F29-following-the-judge.md) | Rows that missed the judge's news | [Yes](../../README.md#known-issues) |
| [F20 and F26 to F28](bug-F20-F26-F28-one-job-stops-all.md) | One job or one host stopped all | No |
| [F30 to F34 and G3](bug-F31-F34-G3-lost-writes.md) | Writes that were lost under a living gateway | [Yes](../../README.md#known-issues) |
| [F35, and the buyer's half of F30 and F31](bug-F35-keyless-call-pays-twice.md) | A call with no key paid twice, though no byte had gone out | No |
| [F36, F37, F38 and G4](bug-F36-F38-several-orders-under-one-purchase.md) | Orders that a key did not pay for, or should not have made | [Yes](../../README.md#known-issues) |
| [F39, F40, Q13 and Q14](bug-F39-F40-one-key-takes-what-all-share.md) | One key took what all of its payer's keys share | No |
| [F41, F43, F62, G5, Q44 and the first half of F42](bug-F41-F43-F62-routes-bills-and-replies.md) | Wrong routes, bills and replies | No |
| [F42](bug-F42-customer-learns-its-payers-balance.md) | A customer can learn its payer's balance (partly open) | [Yes](../../README.md#known-issues) |
| [F44](bug-F44-answers-under-new-terms.md) | New terms applied to old answers | No |
| [F45, F46, Q18, G10, G11](bug-F45-payouts.md) | Payouts and caps after a restore | [Yes](../../README.md#known-issues) |
| [F47, F61, N24](bug-F47-fines-escape.md) | A seller escapes the fine for a late contradiction | No |
| [F48](bug-F48-files-of-deposits.md) | A file of deposits is misread | No |
| [F49, F50, F53, F54, F55, F63](bug-F49-commands-that-say-too-much.md) | Commands and probes that said more than was so | No |
| [F51](bug-F51-audits-wear-a-stake-away.md) | Audits of cached answers wear an honest server's stake away | No |
| [F52](bug-F52-a-server-stops-selling.md) | A restart, or one cached conversation, stops a server's sales | [Yes](../../README.md#known-issues) |
| [F56](bug-F56-marks-that-are-not-special.md) | With DeepSeek's tokenizers, a message could pose as other turns | No |
| [F57, Q7](bug-F57-quoted-text-becomes-a-call.md) | Text that a model quotes became a call, and reasoning spilt into the answer | No |
| [F58, G8](bug-F58-calls-in-xml.md) | A call in XML was cut short, swallowed a parameter, or changed a type | No |
| [G6, G7](bug-G6-G7-the-file-of-keys.md) | A user that is added later, and a faulty file of API keys | No |
| [G12, G13 and G14](bug-G12-G13-G14-slow-links-and-full-disks.md) | A slow link, and nearly full disks | [Yes](../../README.md#known-issues) |
| [G15, G16](bug-G15-G16-names-and-addresses.md) | A name's dead first address, and a slow name server | No |
| [G17](bug-G17-backup-replaces-an-old-backup.md) | `operator backup` replaced any backup of the first releases | No |
| [G18](bug-G18-stale-list-of-earlier-receipts.md) | A second restore kept the first one's list of earlier receipts | No |
| [G19](bug-G19-restore-undoes-a-registration.md) | A restore that undid a registration ended gateways and servers | No |
| [G20](bug-G20-up-cannot-resume.md) | `tollgate up` could not resume a market in which a party may not work | No |
| [G21](bug-G21-wait-passes-on-a-closed-market.md) | `operator wait` passed on a closed market, away from the operator's key | No |
| [G22](bug-G22-faults-of-the-text-fixes.md) | Faults in the first fixes of F56 to F58 | No |
| [Q3 and Q4](bug-Q3-Q4-paused-or-dead.md) | A gateway that is paused for long counts as dead | [Yes](../../README.md#known-issues) |
| [Q12, Q31 and Q33](bug-Q12-Q31-Q33-leads.md) | Leads that were traced, and are not fixed | [Yes](../../README.md#known-issues) |
| [Q14 and G9](bug-Q14-names-never-come-free.md) | A server's name never comes free, and two keys can own one | [Yes](../../README.md#known-issues) |
| [G24](bug-second-test-of-the-books.md) | What a test of the books' fixes found | [Yes](../../README.md#known-issues) |
| [G23](bug-G23-faults-of-the-later-fixes.md) | Faults in the fixes of the judge, the commands and purchases | [Yes](../../README.md#known-issues) |

| Collections | |
|---|---|
| [explorer-false-statements](explorer-false-statements.md) | A stopped clock, a move that nobody made, and other things that the pages got wrong |
| [leads-judge](leads-judge.md) | What became of each suspicion about the judge, backups and mirrors |
| [leads-disputes](leads-disputes.md) | What came of the leads on disputes, and why some lies and costs stay |
| [leads-clock](leads-clock.md), [failed-workloads](../runs/failed-workloads.md) | The leads on the clock and on load, and the failed workloads run again |
| [bugs](bugs.md) | Each bug, its cause and its test |
| [known-issues](known-issues.md) | The known issues at 4071d756 |
