# Decisions

Each entry begins by saying whether it is current. A description here is of the entry as it was written.

| The engine and the machine | |
|---|---|
| [peers](peers.md) | What opML and Truebit do, and where this differs |
| [number-formats](number-formats.md) | Which integers stand for what, and what each choice costs in perplexity |
| [fitting](fitting.md) | Rescaling each model to suit those formats, and weights that survive outlying columns |
| [blocks](blocks.md) | Scales for blocks, 4 bits, mixtures of experts, and attention to 131,072 positions |
| [byte-inputs](byte-inputs.md) | Inputs of 8 bits: their accuracy beside FP8, and products at twice the rate |
| [more-families](more-families.md) | gpt-oss and GLM with no new node, FP8 and MXFP4, and what Gemma 4 would take |
| [architectures](architectures.md) | Qwen, Gemma and Mistral as entries in a table, held against llama.cpp |
| [hub-models](hub-models.md) | Safetensors and Hugging Face through the one importer, old markets' models, and `micro` |
| [steering](steering.md) | Penalties, biases and structured output as words after the prompt; an automaton over bytes, against one over tokens |
| [counters](counters.md) | A counter in the steering for strings of any length, and revisions of the routines that keep old roots |
| [json-grammar](json-grammar.md) | Every escape and bounded numbers, and schemas as zod and pydantic write them, within 64 KiB |
| [import](import.md) | From a GGUF file to the same root everywhere |
| [tokenizers](tokenizers.md) | Our own merging in place of two libraries, and chat templates with tools and a date |
| [whole-prompts](whole-prompts.md) | Tracers that show what a template leaves out, rearranging a chat, unknown fields, and reasoning under a schema |
| [varied-calls](varied-calls.md) | Calls with other keys than their format, at no cost in steering |
| [usage-is-the-bill](usage-is-the-bill.md) | Counting steering and reasoning, `provider`'s fields, and key names that look alike |
| [refusing-models](refusing-models.md) | Keys, tokenizers and sizes of numbers that would be run wrongly |
| [kernels-and-threads](kernels-and-threads.md) | Making integer arithmetic quicker than llama.cpp |
| [cuda](cuda.md) | The same bits on a GPU, how fast, and testing them with none |
| [gpu-codes](gpu-codes.md) | Where an H200's time goes with inputs of 8 bits, and a patch that waits for one |
| [testing-a-gpu-before-staking](testing-a-gpu-before-staking.md) | A long prompt and a full batch against the processor, and which kernels have run on a GPU |
| [keys-that-override-files](keys-that-override-files.md) | Settings by which `transformers` and llama.cpp read a model otherwise, and the hub's redirects |
| [tiles](tiles.md) | AMX and NEON on the same panels, and llama.cpp with AMX |
| [cache-width](cache-width.md) | A cache of 16 bits, against one of 8 with rotated keys |
| [instruction-set](instruction-set.md) | RV64IM and four block instructions |
| [memory-layout](memory-layout.md) | The address space, and the leaf that keeps a proof under 4 KiB |
| [node-size](node-size.md) | A node for each operator, or for each layer |
| [traces](traces.md) | Any root or proof from one replay |
| [backends](backends.md) | The graph as data, and a device that may fail at any call |
| [replays-on-all-cores](replays-on-all-cores.md) | Lending idle cores without breaking a deadline, and what a shed trace keeps |
| [prefixes](prefixes.md) | Not reading a chat again at every turn |

| The game | |
|---|---|
| [arity](arity.md) | Why a game has 64 segments, and more only where that saves the server a move |
| [pairs](pairs.md) | A backer owes only its share of moves when both sides are crowds |
| [late-contradictions](late-contradictions.md) | A contradiction after finality refunds the buyer out of held stake |
| [process-numbers](process-numbers.md) | A key's processes are numbered in the log |
| [game-tree](game-tree.md) | One tree in which anyone may defend and both sides dissect: its model check, and the faults in its first design |
| [load-on-the-tree](load-on-the-tree.md) | What `load` and the history check hold against the tree, where it shows them less, and how prompts are repeated |
| [archive-tree](archive-tree.md) | The archive, step proofs and the explorer on the game tree, beside the games of earlier releases |
| [finality](finality.md) | Finality waits for the seats' reports, and a challenger's timeout forces an audit |
| [hung-data-directory](hung-data-directory.md) | A server defends its answers while its `--data` hangs |
| [reports-with-two-times](reports-with-two-times.md) | A seat reports its answers and its calls apart, so giving up a backlog lets no right answer fall |
| [carrier](carrier.md) | Payloads that ride with the leader's appends, against pushes without repeated prefixes |
| [payload-durability](payload-durability.md) | Flush before append, entries whose payloads are gone, refills, and three copies against five |
| [claim-split](claim-split.md) | A claim is a public header, and a payload that is named by what the header states |
| [private-prompts](private-prompts.md) | Who may read tokens at the judge, a mirror, the explorer and a gateway; and TLS to servers |
| [sealed-evidence](sealed-evidence.md) | Keeping step proofs and contradictions from strangers, while anyone can still run a mirror |
| [salt](salt.md) | No public hash confirms a guess: the salt, masked outputs, and passes that reveal nothing |
| [shared-dissections](shared-dissections.md) | One dissection for every game, against one for each; where the cuts fall |
| [deadlines](deadlines.md) | Owed work, and whose the allowance is |
| [prices-and-revenue](prices-and-revenue.md) | A price changes with no failed order, and revenue needs no state |
| [speed-of-long-batches](speed-of-long-batches.md) | A cap that lets a server sell all the time, and is safe for short answers |
| [declared-speed](declared-speed.md) | Bounding how long a cheater can stall, and why no honest party is late |
| [floor-speed](floor-speed.md) | How slow an honest party may be |
| [log-time](log-time.md) | A clock that stalls and floods cannot cheat |
| [pace-of-log-time](pace-of-log-time.md) | Why watchers, distance and a rush slowed the clock, and the causes of two simulated freezes |
| [one-governor](one-governor.md) | Seven mechanisms that paused log time become one pure decision, which the simulator drives |
| [ticks-between-sites](ticks-between-sites.md) | Keeping log time at real time when a commit takes longer than a tick |
| [bonds](bonds.md) | What is locked, burned and rewarded |
| [reference-schedule](reference-schedule.md) | Giving a staller the time for its moves once, and why they are not priced warm |
| [least-stake](least-stake.md) | Why winning cannot unbond a watcher |
| [refunds](refunds.md) | A challenger buys the purchase, and one finder takes the reward |
| [audits](audits.md) | The draw, who pays for a pass, and how long a seat can hold an answer |
| [prices](prices.md) | Fees and tariffs that follow from a model's cost |
| [dispute-memory](dispute-memory.md) | Paging games, so that no challenge is refused for want of room |
| [paging-boundary](paging-boundary.md) | A row that is not in memory is a refusal, so the rules hold no store |

| The judge | |
|---|---|
| [raft-and-stores](raft-and-stores.md) | The Raft library and the two stores |
| [checkpoints-and-snapshots](checkpoints-and-snapshots.md) | One mechanism for restarts, snapshots and hashes |
| [open-disputes](open-disputes.md) | Games stay in the log until they are old, and what a move costs now |
| [signed-log](signed-log.md) | A key for each replica, what a head must cover, and what a public log would let strangers replay |
| [mirrors](mirrors.md) | Checking the judge, what evidence needs, and one hash that lets a watcher use a mirror that it does not trust |
| [segments](segments.md) | Where a replica keeps payloads, and how they get into backups |
| [direct-writes](direct-writes.md) | Payloads go past the system's cache, and why no file is prewritten or reused |
| [restart-time](restart-time.md) | A restart that does not read every row, the store's cost for a claim, and 140 million answers on paper |
| [rejoining](rejoining.md) | Coming back with an old or empty disk |
| [histories](histories.md) | One signed order for founding, restore and salvage, in place of five mechanisms |
| [upgrades](upgrades.md) | One backup by the old binary with its clock stopped, a new hash chain, kills, and every stored file |
| [upgrade-from-the-oldest](upgrade-from-the-oldest.md) | Models that nothing can run any more, one shared key, earlier receipts, and retries whose id has changed |
| [upgrade-onto-the-tree](upgrade-onto-the-tree.md) | Old games as dead assertions, open ones started again through the rules, and old parties refused |
| [storm-pipeline](storm-pipeline.md) | A wider pipeline, why receipts queued in a storm, and why the rules now bind |
| [rules-thread](rules-thread.md) | Summed bonds, direct pages and fewer steps: what each saves a storm, and why the rest is flat |
| [duels](duels.md) | A short form for a dispute between two players, and touched memory: half of the rules' thread in a storm |
| [checkpoint-after-a-storm](checkpoint-after-a-storm.md) | Two checkpoints in a row stopped the log for 0.1 s of a storm |
| [sets-of-answers](sets-of-answers.md) | One game for all of a server's lies: six times as quick, and why it is rejected |
| [stuck-replicas](stuck-replicas.md) | Replicas that are alive and of no use |
| [failover](failover.md) | Replacing a leader that is gone, sooner than Raft would |
| [overload](overload.md) | The queue at the sender, and a clock that keeps going under a flood |
| [guarantees-that-fill-a-core](guarantees-that-fill-a-core.md) | Why one overload run in a thousand failed, and why the guarantee counts packed challenges in full |
| [paid-time-is-kept](paid-time-is-kept.md) | Why the clock waited for twice the guarantee, why receipts in a flood take seconds, and an honest watcher's forfeit |
| [admission](admission.md) | The design for overload that it replaced |
| [connections](connections.md) | Whom to hang up on |
| [bonded-parties-first](bonded-parties-first.md) | Floods at the parties' port: tickets, turns, and a clock that waits |
| [lines](lines.md) | Plain frames for the shipped parties, and one loop that serves the bonded ones by quotas |
| [what-the-port-costs](what-the-port-costs.md) | A profile of the port, events in Borsh, runs with cores taken, replicas lost and overload, and a window of claims that is not in |
| [one-fair-queue](one-fair-queue.md) | One queue for batches, queries and connections, and connection slots in the simulator |
| [one-decision-on-leadership](one-decision-on-leadership.md) | One pure decision on whether the leader is fit, and the slow leader that it had let stay |
| [too-many-parties](too-many-parties.md) | Who waits when there are more parties than fit, or more busy ones than a thread can serve |
| [feed](feed.md) | Telling parties what happened |
| [claim-notes](claim-notes.md) | A feed of under 40 bytes a claim, and watchers that fetch their sample |
| [signatures](signatures.md) | Cofactored batches of six, each signature once, and the claims that the judge takes a second |
| [bundles](bundles.md) | A beat's batches are checked, sent and answered together, and why entries then cost the most |
| [cost-of-a-claim](cost-of-a-claim.md) | The profile of a claim, and eight signatures side by side |
| [beat](beat.md) | A purchase hop by hop, and why all five replicas begin their beats together |
| [two-followers-carry-all](two-followers-carry-all.md) | Why a lost region held the rate down, and why the window on one site stays narrow |
| [payload-check](payload-check.md) | What a payload costs from the wire to the disk, and what stands in the way |
| [shared-acks](shared-acks.md) | A trip less between regions: built, and kept as a patch |
| [signatures-in-lanes](signatures-in-lanes.md) | A sum in each lane, on AVX2 too, and why every replica still accepts the same signatures |
| [hung-flush](hung-flush.md) | A leader that cannot flush payloads hands over |
| [audiences](audiences.md) | Sending a game's rounds only to those who play it, unless it is slow |
| [backlog](backlog.md) | Fourteen million answers in level memory |
| [pruning](pruning.md) | Forgetting settled games by moving a mark |
| [slow-checks](slow-checks.md) | What lands inside the 1 ms, and two earlier ways to measure it |
| [work-meter](work-meter.md) | The 1 ms by a meter, without the disk, and by the clock beside a control |

| The parties | |
|---|---|
| [mistyped-keys](mistyped-keys.md) | Refusing 15 typing errors in 16, with no new form of key |
| [client-batching](client-batching.md) | When acts are sent, and how many together |
| [moving-replicas](moving-replicas.md) | How parties learn that a replica has a new address |
| [client-failover](client-failover.md) | Finding a replica that works, without a clock |
| [idle-parties](idle-parties.md) | One connection and one slow pulse for each of 4,000 servers |
| [players-and-dockets](players-and-dockets.md) | Playing thousands of games at once |
| [order-of-work](order-of-work.md) | Keeping deadlines without knowing them |
| [followers](followers.md) | Challengers who owe nothing until they move or are called; one act for many challenges |
| [staggered-moves](staggered-moves.md) | Why most challengers can wait |
| [queue-and-growth](queue-and-growth.md) | Orders wait, and a sale reserves as it grows |
| [selling](selling.md) | How a server batches buyers, and what it keeps |
| [unclaimable-orders](unclaimable-orders.md) | What a buyer can make a server risk |
| [routing](routing.md) | Choosing a server, when anyone can post an offer |
| [ports](ports.md) | Bounds on every port, and a defence that outlives the sales |
| [standbys](standbys.md) | A second key that saves a lost server's answers, and need not be trusted |
| [obligations](obligations.md) | Refusing a start that would abandon answers or games |
| [ending-early](ending-early.md) | Ending the bill at a stop string or a hang-up, with no new ids and no tokens for nothing |
| [claiming-what-was-accepted](claiming-what-was-accepted.md) | Speed, stake and model changes under open sales, and settings that cannot work |
| [no-length-limit](no-length-limit.md) | Chats with no `max_tokens`: a queue at the gateway, small balances, and why stake is not reserved as the output grows |
| [paying-once](paying-once.md) | Failing over between servers |
| [keyless-retries](keyless-retries.md) | With no key, an answer is marked as sent before its first byte, and no sample goes out twice |
| [sdk-retries](sdk-retries.md) | Telling an SDK's retry from its next call, in one pure table. Replaced by keyless-retries |
| [overload-at-a-gateway](overload-at-a-gateway.md) | Which connection a full port closes, and a goal for goodput that was missed |
| [sharing-a-balance](sharing-a-balance.md) | Holding a buyer's credits as its outputs grow |
| [api-keys-and-usage](api-keys-and-usage.md) | Keys that change at once, spending limits, and telling a buyer of a verdict |
| [the-books](the-books.md) | One flushed record for each order, which only the judge closes; and [what that costs](../runs/cost-of-the-durable-books.md) |
| [payments](payments.md) | References, issuers, transfers that free nothing at risk, and several names for one model |
| [redemptions](redemptions.md) | Paying credits out, and a restore that pays nothing twice |
| [releases](releases.md) | A version for each release, and which parties are not ready |
| [closed-histories](closed-histories.md) | A restored market waits for its operator, and nothing that was signed before is taken |
| [cached-prefixes](cached-prefixes.md) | A discount that only the server states, and keeping a conversation on its server with no memory |
| [first-token-flushes](first-token-flushes.md) | Where the time before a first token goes, and why 3 ms and 90% in an overload are missed |
| [agents-routing-and-customers](agents-routing-and-customers.md) | Namespaces, XML calls, sorting by pace, `/v1/keys` and the log of requests |
| [books-in-postgresql](books-in-postgresql.md) | One lock, so that jobs mean the same in both databases; and balances held in the books |
| [lasting-proofs](lasting-proofs.md) | One file that replays an answer with no judge, and where a gateway gets those that it keeps |
| [one-store](one-store.md) | All that a gateway remembers behind one interface, in numbered files outside the cache; its backup, and three bugs |
| [lineage](lineage.md) | One signed answer to whether an entry was kept |
| [limits-and-why-they-stay](limits-and-why-they-stay.md) | Each limit of the manual: removed, shown to be needed, or still open |
| [payout-model](payout-model.md) | A model check of bonds and payouts, on the rules themselves |
| [tools-and-apis](tools-and-apis.md) | Learning the format of tool calls from a template; three APIs and several choices over one purchase |
| [watching](watching.md) | What to check when there is too much |
| [auditors](auditors.md) | What a pass opens, how a watcher does its audits, and an audited purchase |
| [explorer](explorer.md) | Drawing a game, hostile text, and the budget of queries that the archive replaced |
| [archive](archive.md) | A mirror's history in SQLite, and pages that take milliseconds with 14 million answers |
| [operations](operations.md) | Hand-over, backups, settings and alerts |

| Speed | |
|---|---|
| [load](load.md) | The driver that runs a workload |
| [fleet](fleet.md) | The shipped roles under a workload, and what 4,000 of them on separate machines showed |
| [storm-judge](storm-judge.md) | What timing on request, cheap backups and two lanes each gain the storm, and what still binds |
| [short-moves](short-moves.md) | The parties' share of a storm, and why cutting it gained little |
| [parties-in-a-storm](parties-in-a-storm.md) | Backups that wait before they work, a proof with its pick, what a game still costs, and what binds the storm |
| [cheap-moves](cheap-moves.md) | What a move costs once both sides dissect, backups in an overload, and a feed from a distant leader |
| [three-signatures](three-signatures.md) | Five ways to put three signatures on a receipt, with their round trips |
| [one-trip](one-trip.md) | A run that starts before the judge is read, what bounds it, and what each change gained |
| [buying-machine](buying-machine.md) | A purchase as a pure state machine, and its evidence in the books |
| [checking-retries](checking-retries.md) | What the outside check allows a retry, now that no sample may reach two calls |
| [gateway-log](gateway-log.md) | A log in place of a file for each purchase; 10,000 streams; a stream that was paid twice |
| [reads-and-the-pipeline](reads-and-the-pipeline.md) | A claim hop by hop, reads that cost no messages, and a pipeline of 8 ms |

| Finding what is wrong | |
|---|---|
| [simulator](simulator.md) | Whole clusters from a seed, and the planted bugs |
| [ci](ci.md) | Why the stages of CI run side by side, their times, and the quick profile |
| [simulated-time](simulated-time.md) | Runs in which work takes time: tight deadlines, small stakes and overload |
| [pinning-the-rules](pinning-the-rules.md) | Mutants, by hand and by `cargo mutants`, and assertions that no party can trip |

| Others | |
|---|---|
| [renames](renames.md) | Renaming the code, and where its parts went |

| The bugs of `36a35853` | |
|---|---|
| [a-speed-for-each-claim](a-speed-for-each-claim.md) | A speed for each claim |
| [books-follow-from-a-cursor](books-follow-from-a-cursor.md) | The books follow the judge from a cursor |
| [books-have-one-home](books-have-one-home.md) | The books have one home |
| [books-that-lose-writes](books-that-lose-writes.md) | Books that lose writes, and books that go back |
| [memory-budget](memory-budget.md) | A replica measures its process, and keeps it to 800 MiB |
| [one-purchase-many-requests](one-purchase-many-requests.md) | Several requests under one purchase |
| [reads-in-deadlines](reads-in-deadlines.md) | Reads in deadlines |
| [terms-of-a-claim](terms-of-a-claim.md) | An answer keeps the terms of its claim |
| [typed-pieces](typed-pieces.md) | An answer's structure is never put back into text |

## Decisions without a file of their own

| Decision | Where it is |
|---|---|
| Two phases, and a hand-over that the judge derives | [peers](peers.md) |
| Arity 32, since replaced by [arity](arity.md) | [storm-bounds](../runs/storm-bounds.md#arity) |
| Batches of 32 KiB, and acts of 4 | [storm-second-pass](../runs/storm-second-pass.md#signatures-a-larger-batch) |
| Signatures checked one at a time, since replaced by [signatures](signatures.md) | [receipt-time](../runs/receipt-time.md#capacity) |
| jemalloc | [slow-checks](slow-checks.md#the-allocator) |
| Fixed members, and how one is replaced | [replica-faults](../runs/replica-faults.md#replacing-a-replica) |
| Acts that name totals, and so need no nonce | [bonds](bonds.md#changes-to-the-first-design) |
| Telling parties of a follower that cannot call its leader | [client-failover](client-failover.md#what-it-does), [bugs](../bugs/bugs.md#found-on-separate-machines) |
| The first check of histories | [bugs](../bugs/bugs.md#found-by-checking-histories-under-load) |

Three were made at the start, with no alternative tried: Borsh for what is signed or stored (`3984d5d`), gRPC on the
wire (`d117719`), and prompts and outputs in the judge's log, so that a watcher needs nothing from a server (`62a3e26`). Since then the shipped parties have left gRPC for [lines](lines.md), and tokens have [left the log](claim-split.md).
