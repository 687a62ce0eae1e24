# B180 to B188: the books, and closed streams

**Found by** independent tests of the operator's tools and of clients' records, on real processes.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| B180 | A `cp` backup of the books was refused when it was put back | The note of progress still named the file as it was before the last stop, so the backup passed for that file without its `-wal` | A stop writes the note again. After a kill the two cannot be told apart, and the message now begins with the backup's case | `a_plain_copy_of_a_stopped_gateways_file_can_be_put_back_after_a_later_stop` |
| B181 | After an older and then a newer backup were restored, paid answers were gone from the books | An undone answer's row was deleted when its order expired | It is closed, and each new epoch reads it again | `an_undone_answer_whose_order_has_expired_is_read_again_after_another_restore` |
| B182 | Adding `--data` reset every limit | The default directory was not looked at | A new log begins as a copy of the one there | `a_log_in_a_newly_named_directory_begins_as_the_one_in_its_former_place` |
| B183 | A retry paid twice after a cache with the books in it was cleaned | The spare lacked the unfinished purchases | It has them, and hears of a finished one within a second | `a_spare_has_the_unfinished_purchases_and_no_finished_one` |
| B184 | After a closed stream of four choices, the same request got a 402 and bought three | A choice that was cut short counted as bought, and was then funded alone | Such purchases are passed over before any choice is funded | `the_choices_of_a_closed_stream_are_bought_again_all_or_none` |
| B185 | A stream that was closed while its gateway drained paid for 10,000 tokens, and not 180 | The process ended before the permit had left | It waits up to five seconds for such purchases | `a_gateway_that_is_stopping_is_not_settled_until_a_closed_streams_run_may_end` |
| B186 | After a running gateway's cache was cleaned, retries of later calls paid twice | Its logs went on in files with no name, and the mark for its peers was made only at a start | A log begins a new file. The folder, its mark and its purchases are put back within seconds | `peers_know_one_anothers_purchases_again_after_their_cache_is_cleaned` |
| B187 | A first try's late close ended its SDK retry's stream in an error | Any try's hang-up ended the run | Only that of a call's latest try does | `the_late_close_of_a_first_try_does_not_end_its_retrys_run` |
| B188 | A receipt that was saved over an old one stayed readable by all | The mode was set only on a new file | It is always set | `a_file_that_is_saved_over_is_readable_only_by_its_owner` |

**Cost.** A gateway with a spare compares the two lists of unfinished purchases at each flush. A stop can take five seconds more. An SDK's hang-up first reads the peers' calls. Each write to a log in the cache makes two more system calls. None of this was timed.
A second gateway that was given a `--data` of its own started with the first one's spending, which became [B239](bug-B239-second-gateway-copied-the-books.md).
