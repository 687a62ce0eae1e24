# The journal

Why Tollgate is as it is: what each problem was and how we knew, what was tried and with what numbers, what failed, and which guesses were wrong. A figure is of the code of its day, and [the manual](../docs/performance.md) has the current ones. Older entries use older names, which [renames](decisions/renames.md) lists.

| Folder | Has one file for each |
|---|---|
| [decisions](decisions/README.md) | Design decision. It begins by saying whether it is current. A design that lost may lie beside it, as a patch |
| [bugs](bugs/README.md) | Bug, with its cause, its fix and its test. [The README](../README.md#known-issues) lists the open ones |
| [runs](runs/README.md) | Measurement, independent check or attack |

A new entry gets a line in its folder's list. If it replaces a decision, say so at the top of that one.

## Where to begin

With half an hour, read [game-tree](decisions/game-tree.md), [deadlines](decisions/deadlines.md), [log-time](decisions/log-time.md) and [rejoining](decisions/rejoining.md).

| Subject | Entries |
|---|---|
| The same bits on every machine | [number-formats](decisions/number-formats.md), [byte-inputs](decisions/byte-inputs.md), [backends](decisions/backends.md), [cuda](decisions/cuda.md) |
| The step that the judge runs | [peers](decisions/peers.md), [instruction-set](decisions/instruction-set.md), [memory-layout](decisions/memory-layout.md), [traces](decisions/traces.md) |
| The game | [shared-dissections](decisions/shared-dissections.md), [duels](decisions/duels.md), [arity](decisions/arity.md), [followers](decisions/followers.md), [declared-speed](decisions/declared-speed.md), [finality](decisions/finality.md) |
| Money | [bonds](decisions/bonds.md), [prices](decisions/prices.md), [refunds](decisions/refunds.md), [audits](decisions/audits.md), [payments](decisions/payments.md) |
| A claim's way through the judge | [claim-split](decisions/claim-split.md), [payload-durability](decisions/payload-durability.md), [bundles](decisions/bundles.md), [beat](decisions/beat.md), [lines](decisions/lines.md) |
| The clock, and overload | [one-governor](decisions/one-governor.md), [overload](decisions/overload.md), [bonded-parties-first](decisions/bonded-parties-first.md) |
| Lost disks, and a lying judge | [histories](decisions/histories.md), [upgrades](decisions/upgrades.md), [signed-log](decisions/signed-log.md), [mirrors](decisions/mirrors.md) |
| Buying and selling | [one-store](decisions/one-store.md), [keyless-retries](decisions/keyless-retries.md), [routing](decisions/routing.md), [queue-and-growth](decisions/queue-and-growth.md) |
| Privacy | [private-prompts](decisions/private-prompts.md), [salt](decisions/salt.md), [sealed-evidence](decisions/sealed-evidence.md) |
| Testing | [simulator](decisions/simulator.md), [load](decisions/load.md), [ci](decisions/ci.md) |
| Speed and scale | [where-the-time-goes](runs/where-the-time-goes.md), [proof-at-scale](runs/proof-at-scale.md), [real-traffic](runs/real-traffic.md) |
| Designs that lost | [sets-of-answers](decisions/sets-of-answers.md), [cache-width](decisions/cache-width.md), [sdk-retries](decisions/sdk-retries.md) |
