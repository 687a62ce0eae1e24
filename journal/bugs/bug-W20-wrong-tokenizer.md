# W20: a gateway sold nonsense under another model's tokenizer

**How it showed.** A gateway that was started on another file with the same name and as many tokens said that it was ready. It sold nonsense that passed its
audit, since the claim was right for the tokens that had been ordered. And `operator register` took a second model under a name in use. Each gateway that
restarted then bought the second model with the first one's tokenizer.

**Found by** the first survey's review of the guides and model files.

**Cause.** The gateway has no weights, so it cannot check a root. It took the last manifest of its name and compared only the size of the vocabulary. The rules
refused a repeated root, and not a repeated name. `tollgate answer` decoded with whatever file had the name.

**Fix.** A manifest holds a digest of its tokenizer: tokens, their kinds, scores or merges, the scheme, start and stop tokens, and both templates. A gateway
refuses to start on any other, and `answer` shows no text. The rules refuse a name in use. `--name`, on `operator register` and on `gateway`, lets a file go by another.

The other readers were sound. `ask` goes through a gateway, and `verify` checks the root. The explorer finds its model by root and only decodes, and the root
covers the tokens' spellings.

**Tests.** tollgate `only_a_models_own_tokenizer_makes_its_text_and_no_second_model_takes_its_name`, rules `a_second_model_cannot_take_a_name_that_is_in_use`,
and catalog `whatever_changes_a_prompt_or_an_answers_text_changes_the_digest`.

**Cost.** The manifest has one more field, so the format of the judge's state changes, and so do the bytes of `Register`. A template cannot be mended once its
model is registered. A built-in model under `--name` needs `--model` for `verify`, and `answer` does not show its text.

## An independent review

It held. The review looked for a setting that changes tokens and is outside the digest, and for another command that makes text, and found neither.
With the chat template left out of the digest, both tests of the digest failed. With the check taken out of `answer`, its assertion failed.
Six tests now give their second model a name of its own, and assert what they did before.
