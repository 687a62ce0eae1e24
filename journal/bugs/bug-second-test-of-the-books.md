# What a test of the books' fixes found

**Found by** an independent test of the first version of [the seal](../decisions/books-have-one-home.md) and of [going back](../decisions/books-that-lose-writes.md). Its scripts were not run again after these fixes. The tests are the gateway's.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `books reopen` and a second move, neither end sold | The target still waited for the first move | A move that completes ends every wait for its source | `a_move_that_was_given_up_does_not_hold_its_target_back_after_the_next` |
| A new target sold on empty books, if the move was killed just after the seal | It was held back only once the copy had begun | It is, before the seal | `no_gateway_begins_on_a_copy_of_moved_books_or_on_a_part_of_arriving_ones` |
| Moving 20,000 answers back into a database took 110 s | It was one transaction | Pages. The time was not measured again | The model test covers the result, and none the time |
| With 3,000 payers, proofs fell 81 s behind | They were taken one user at a time | One batch for all that a gateway can make | None with many payers |
| No gateway opened a dump of format 3 that `pg_restore --clean` had put back | Later tables were left | The migration drops those | `a_database_of_format_3_keeps_its_purchases_and_periods` |
| A restore into a database that was made anew counted a month twice | A running gateway had made empty tables, with triggers | It makes none | `a_gateway_that_finds_its_database_empty_leaves_it_so_for_a_restore` |
| A plain base backup gave one sample to two calls | It starts by crash recovery, on the same timeline | The time of `backup_label.old` counts as a timeline, if the account may read that | `a_gateway_that_starts_after_a_base_backup_has_been_put_back_offers_none_of_its_answers` |
| So did a recovery beside a paused gateway | That found its own old commit, and vouched | One whose peers wrote over 2 s longer is no witness | `a_gateway_that_its_peers_have_outrun_vouches_for_no_new_timeline` |

**Rejected for base backups.** A token in an unlogged table. Any crash empties that too, so a power cut of a host with both the database and its gateway would make retries pay twice.

## Still open

- A gateway that is paused or cut off within 2 s of the point that the database is recovered to still vouches, and a sample can go to two calls. `a_gateway_that_was_paused_just_as_a_backup_was_taken_vouches_for_no_recovery_to_that` is expected to fail. Untried: have every gateway whose lease stands in the recovered books vouch.
- A base backup is not noticed by an account that may not run `pg_stat_file`.
- A gateway that *starts* on an empty database makes tables there. A restore over those, with its errors ignored, counts the days of periodic limits twice. No test shows it.
- By reading: after a database's books are replaced, each new answer's place is looked for past the deleted rows, until PostgreSQL has vacuumed them. That was not measured.
