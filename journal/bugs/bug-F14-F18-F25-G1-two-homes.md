# F14 to F18, F25 and G1: books with two homes

**Found by** independent tests of `36a35853`. [The design](../decisions/books-have-one-home.md) has the options. All the tests are the gateway's.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| F14 | The manual's move to PostgreSQL undid a revocation, and lost a new key | A second takeover was skipped unless there had been a sale | The first seals the directory, so nothing is confirmed there afterwards. Books that had diverged are merged once | `a_running_gateway_neither_reads_nor_writes_moved_books_and_goes_on_when_they_are_back`, `books_equal_a_model_through_random_sales_and_moves` |
| F15 | Moving back lost proofs, and began a monthly limit again | The target's stale rows were kept | A sealed target is replaced whole. Others are merged by rule, in one file | The model, and `two_proofs_of_one_answer_are_both_kept_and_for_the_longer_time` |
| F16 | A gateway sold on books that had moved | The note was read only on opening, and not before a copy | Every transaction looks for the seal, and so does each copy | The first, `a_gateway_of_format_3_cannot_commit_to_books_that_have_been_moved`, `no_gateway_begins_on_a_copy_of_moved_books_or_on_a_part_of_arriving_ones` |
| F17 | A move from an empty database reopened the stale directory | Any source would do | Only the recorded home can be moved back | `a_source_that_is_empty_stale_or_not_the_recorded_home_is_refused_and_nothing_changes` |
| F18 | `--database` began without the books of `630d404a` | Only the SQLite store read format 1 | One wrapper takes earlier books over for both stores | `a_database_takes_over_books_of_formats_1_and_2_and_the_latter_then_sell_nowhere` |
| F25 | A backup of `89623a48` was replaced by another gateway's | Format 2 has no ancestry, and every list starts with the empty one | The new copy must have the old one's last answer | `a_backup_of_format_2_is_replaced_only_by_a_later_state_of_its_own_books` |
| G1 | A crash of PostgreSQL during a move lost 999 answers | Pages were not flushed | Every write there is | `a_crash_of_the_database_loses_no_write_that_a_living_gateway_has_made` |

**Found on the way.** Two hosts' files of format 1 can have one name, and the second would have counted as taken. And gateways that started together on an empty database both made its tables: a session's cache of names is not refreshed by waiting for an advisory lock. `gateways_that_start_together_on_a_database_take_their_directory_over_once` showed that in the first draft of this fix.

**Cost.** A gateway that shares a directory answers with a 503 from its peer's switch until its own. Nothing is sold on the source while its rows are copied. A gateway of the last release stops on a database that has been upgraded.
