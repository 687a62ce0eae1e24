# B35 and Y3: `verify` passed forged receipts of choices, and a changed salt

**Found by** an independent test of the guards (B35), and by [a review](../runs/last-review.md) (Y3).

**How it showed.** In a saved response with `n: 3`, the second choice was given another id, server, price and tokens, and `"signed": "00"`. `verify` said
"The judge signed this receipt". It said the same with any `receipt.salt`.

**Cause.** `verify` decoded the fields that it knew, and dropped the rest in silence. Choices' receipts and the salt were added to responses later, and nothing made `verify` follow.

**Fix.** Every field of the file is now either checked, or named under `unchecked`. So a field that is added later is reported until someone checks it.

- Each choice's receipt is checked, and listed. Of several choices, one with no receipt fails, as do two with one id.
- The salt must give the `output_key`, which the signed `output_root` binds. With no `tokens` nothing binds either, and both are named.
- A step proof names what only the judge's log can confirm: `answer`, `place`, `disputed`, `end_asserted_by` and `node_steps`. No replica signs those for a file, so they cannot be checked offline.

The same code had four smaller faults. `verify /dev/stdin` ate the first bytes of a pipe, to look for a mirror's evidence. A faulty `cluster.toml` was reported as an
invalid receipt. A file of over 16 MiB was cut short, and called malformed. The first fix only said so clearly, until an independent test of the clients bought a response
of that size, with 16 choices and their log-probabilities. The limit is now 1 GiB, and only the receipts are decoded. And `ask --save-receipt` wrote the tokens and the salt with mode 644.

**Cost.** Three signatures to check for each further choice.

**Tests.** `the_receipt_of_every_choice_is_checked` and `saved_evidence_holds_offline_and_fails_once_tampered_with`. Each changes every number and string of its files
in turn, and requires that `verify` fails or names the field.
