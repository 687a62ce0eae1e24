# F3, F4: a party changed its model by itself, and a mended template changed its weights

Fixed.

**Found by** an independent test of `36a35853`, on a market that `89623a48` had founded.

## How it showed

A folder `llama` was registered as `chat`, with inputs of 16 bits. Then the market was upgraded.

- **F3.** The operator also registered `llama+a8`. At their next restart, with the same command lines, the parties took `--model llama` for that. The watcher left its seat and said `ready`, and a lie became final. The server refused to start, with answers pending.
- **F4.** `register --model MENDED --name v2` registered the `+a8` root, which nobody sold. And a server with a read-only cache exited while it imported `+a8`, which nobody had registered.

## Cause

A name with no precision has had two meanings. If no model had the name's own title, a start imported the newer meaning first, and kept it if it was registered at all. `register` looked only at editions that had the new name.

## The fix

`party/src/meanings.rs` ranks the registered models, and imports the meaning of each in turn until a root matches:

1. those on which the key has a seat, an offer, answers or games. A standby goes by its server's key;
2. those that are not retired. For a watcher, a model counts as retired only once its last window has closed;
3. if no model has the name's title, those whose tokenizer is that of the files;
4. the one that was registered first.

So only registered meanings are imported, and in the usual case just one. If weights that the key holds cannot be imported, the start fails, and does not go on to others.

`register` with a new name makes the same search, among the models that are not retired, and makes an edition of what it finds.

The first fix was wrong in three ways, which an independent test showed. `register` took 16-bit weights whenever the market had them, even if they were the later ones, or retired. A watcher with no seat holds nothing, so it followed a later model that had its files' title. And it left a retired model whose last lies were still open.

| Option | Why not |
|---|---|
| Always the first that was registered | A watcher that began on `+a8` with a plain name would move at the next release |
| Go by the tokenizer's digest alone | `--replace` changes it, and servers keep the old files |
| Have `register` refuse, and ask for a suffix | The manual's command for a mended template would stop working |
| Have `register` also keep the oldest revision of a GGUF file | A new name is how an operator gets the newer revision |

## Tests

party `a_key_keeps_its_weights_whatever_is_registered_later_and_imports_no_others` and `a_key_that_holds_another_model_can_still_change`. They test a new function, so they were not run on the old code. The test's three scripts, which fail on `36a35853`, pass. So do the two that broke the first fix, each with and without a retired model. Only scripts cover `register`.

## What it costs

- A start reads the account and the charter beside the models, in the same round trip.
- A key that changes to another model may first import that in the precision of its old one, if the two have one vocabulary or the new one has another title.
- If the same files were registered under their own title only after another precision, a key that holds nothing needs that title's ending. At `36a35853` the title decided.
- A watcher that holds nothing does change its model by itself, at a restart after its old one is retired and its last window has closed.
- `register` imports the files twice in a market that has a 16-bit model of the same vocabulary.
