# F49, F50, F53, F54, F55, F63: commands and probes that said more than was so

Fixed.

**Found by** independent tests of `36a35853`, but for the rows with no id, which come from reading the other commands.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| F49 | A watcher that was denied its permit read every later prompt | A permit admitted the key, and its denial did not undo that | To deny a granted permit removes the reader. If the key still reads, the command says so | rules `to_deny_a_permit_ends_the_reading` |
| | `permit KEY` said that a removed reader may read | The message did not ask | It reads the key's access | none |
| F50 | `verify ID` exited with 0 on a wrong answer | Only the file's form failed | It fails, unless `--challenge` has overturned the answer | tollgate `people` |
| F53 | `operator terms` delisted a small seller unasked | It counted only sellers that backed 512 tokens | Listing, the shortest answer and a short one each count, by the whole collateral. So `--bond` counts too | tollgate `a_listed_seller_counts_though`, `governing` |
| F53 | A delisted server said `ready` | It never read the terms or its listing | It reads both every 10 s. A default price follows the terms. Otherwise it logs why, and is not ready. So is one whose stake backs no answer | tollgate `a_default_price_follows_the_terms` |
| F54 | A stopped mirror's archive could not be converted | One check served both ways of upgrading | `--new-archive` converts it | upgrade `the_archive_of_a_mirror_that_has_stopped` |
| F54 | `upgrade` found nothing to do on a replica that this release had once started empty | The format's mark counted as an upgrade | A disk with no log and no conversion is blank | upgrade `a_host_on_whose_empty_disk` |
| F55 | An interrupted backup left its draft | A signal runs no destructor | A signal ends the copy. The next backup removes any draft that nobody has locked | tollgate `the_next_backup_removes_the_draft` |
| F55 | `answer` refused the edition that was bought | It knew only the first name's tokenizer | Any edition's will do, and the prompt's control tokens are spelt out | tollgate `a_mended_chat_template_is_registered` |
| F55 | `run --salt` missed a greedy purchase's root | The gateway drew a seed, which is in the root | A greedy request with no seed has seed 0. A retry of an older one is known by its transcript | tollgate `a_greedy_purchases_root` |
| F63 | Two transfers under one reference both said that they were the first | After a refusal for now, `Repeated` counted as new | It counts as repeated | client `a_payment_that_another_has_made_meanwhile` |

**Cost.** A server makes two more reads every 10 s, and two a second while it cannot sell.

**What I had wrong.** I first meant `verify --challenge` to fail too. But it has then done what it was asked, and an older bug's script relies on its success.
For the backup, a file with no name was proposed. It cannot be had on every file system, and needs a name before the checks that precede its renaming, which read the whole file.
