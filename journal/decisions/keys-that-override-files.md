# Keys that override a model's files, and the hub's redirects

Current. It extends [B40](../bugs/bug-B40-files-read-otherwise.md).

**The problem.** A comparison with `transformers` 4.57 and 5.27 showed folders that were imported with other tokens or weights. With `add_prefix_space: false` beside an older `tokenizer.json`, a space followed every control token. With `transformers_weights`, the wrong file of weights was read.
And the converter in llama.cpp, as of `llama-cpp-python` 0.3.38, writes three keys that the importer did not know, so it refused the files.

## Folders

| Option | Gain | Cost |
|---|---|---|
| Read the keys as `transformers` does | The folder just works | A registered model would get another root or tokenizer, and its servers could not defend their answers. It needs a new revision of the import, for each such key |
| Refuse every folder in which the two versions differ from `tokenizer.json` | Nothing is misread by anyone's measure | 5.27 rebuilds every Llama tokenizer, and takes `legacy` to be false. It would refuse Llama 2's own files, which 4.57 reads as we do |
| **Refuse a new model where both versions agree against the file** | No registered model changes | Its owner saves the tokenizer again |

We read the tokenizers' classes for other keys of the kind, and refuse `split_special_tokens`, `fast_tokenizer_files` and `configuration_files` too. For `legacy` alone, `tokenizer.json` decides.

## GGUF

No file with these keys was ever imported, so they can be obeyed with no change to a root. We went through the converter's whole list of tokenizer keys.

| Key | Reading |
|---|---|
| `clean_spaces` | Ignored. It tidies decoded text, and an answer's text must be its tokens' own |
| `normalizer.nfc` | Must agree with the pre-tokenizer's name |
| `metaspace.prepend_scheme` | Obeyed, as `tokenizer.json` means it. llama.cpp itself does not obey it yet for SentencePiece |
| `normalizer.lowercase`, `normalizer.strip_accents`, `dna_auto_tags` | Only false |

## The hub

A redirect with no `X-Linked-Size` had its own length kept as the file's, for good. The length now comes from the redirect's target, and the hash from the last response that the hub itself made.

To heal caches, we first asked the hub again for every file that was not yet on disk. That failed `of_many_who_import_at_once_only_one_asks_the_hub_for_each_thing`: each process asked for itself. Now a process forgets, as it ends, the fingerprints whose files never arrived. So a cache that an earlier release spoilt fails once more, and is then sound.
