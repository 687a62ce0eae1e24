# Upgrading from `81b9cd0`

Current.

## The problem

A market of `81b9cd0` was refused. Its rows are the easy part. Its five replicas share one signing key, its log has no hash chain, and its clock cannot be stopped.
Above all, its models have other roots, and no later engine computes them. The new judge could still rule on a step, but no new server could defend an answer. So any challenger would win by timeout.

## Pending answers and open games

| Option | Why not |
|---|---|
| Keep the old engine, 6,000 lines | A second model crate in every party, for one window |
| Replay old models in the VM alone | It needs the old importer too, and deadlines assume the native engine's speed |
| Carry the games over as for other releases | Every honest server loses |
| Move log time past the last window | With a window of 7 days and a retention of an hour, that prunes nearly all tokens |
| Wait out every window | Seven days by default. It stays the safe course on five hosts |
| **Have the old parties end their games, and pay for what a watcher has checked** | Chosen |

Only the last two were built. The old `up` runs in a folder of links, with a new API key. Its judge tells no counts, so the upgrade reads one backup after another. A watcher's bookmark says how far it has checked, and does not pass a lie that stands.
The cost is that an outside watcher loses the rest of those windows. No host can see a watcher's disk, so five hosts need `--close-windows` for that. No flag converts an open game.

With nothing on a clock, ticks after the backup lose nothing. The model is renamed `NAME@retired`, so that its successor can take the name.

## Keys

Keys derived from the shared one would let one old key file sign for all five. New random keys would have to be carried to each host, whose key file may be read-only.
So each is derived from the replica's TLS key, which was always its own. Only the cluster file changes, once, where all five key files are.

## Earlier receipts

Two stolen keys could forge a receipt in `4071d756`'s format. With only the old cluster file, nothing can tell that from a true one. So `verify` needs more: a list of 16 bytes an answer, which the upgrade writes, or three replicas' signatures now.
A bound on the number or the time would not do, since a forger picks those. The judge is asked only about a purchase with no salt or on a retired model, so the format vouches for nothing that a new gateway has bought.
Receipts with one signature, which had been refused, now verify too.

A wrong guess: a genesis that is certified by the authority's name seemed to mark a market founded since. `4071d756` already wrote that, so its true receipts were refused.

## Retries

An answer's id covers the model's root and the steering's words. A retired model or a newly compiled schema changes it, so a keyed retry got a 422.
To keep each release's compiler would have fixed only the second. The gateway now reads the unsalted answer that has spent the purchase, and compares the prompt, the sampling and the limits. If only the automaton differs, both must treat the output alike.
So a key that is used again with another schema gets the old answer if that fits the new schema too.

## Checks

`testing/upgrade-under-load.py` kills an old market under eight buyers, with lies that no watcher has seen, and kills its upgrade until one ends. It then verifies every receipt, sends every key again, and adds the buyer's credits up.
Before the change to the gateway it got a 422 from both `81b9cd0` and `b373414`.

Saving an old game's proof again from the upgraded judge found that this release's rows hold a proof's length before it. The file that had been saved before the upgrade verified all along, and had hidden that.

With everything fixed, one run for each release passed: 199, 401 and 402 purchases, and 9, 7 and 8 kills, from the oldest on. `81b9cd0` refuses the half of the requests that have structured output.
The procedure for five hosts was run once on one machine, with the real old program. Only `tiny` has been upgraded from this release, and no dispute of more than one page.

## U1, still open

A second round passed too. In the third, the run from `b373414` failed: a retry got a 422. Its old output was `{"a":-0}`. Both earlier grammars allow the integer `-0`, and by all signs this one does not, so the gateway takes the retry for another schema.
The wrong guess was that one schema's automata differ only in their words. Any other text that the grammar has dropped would do the same.

To drop the comparison would give a reused key an answer that does not fit its schema. The cure is to hold the old output against the schema itself, there and where `finish_reason` is chosen.
That is not built, and there is no expected-to-fail test. `testing/upgrade-under-load.py` has failed on it in one of the six runs that had structured output.
