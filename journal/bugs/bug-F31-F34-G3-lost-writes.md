# F30 to F34 and G3: writes that were lost under a living gateway

**Found by** independent tests of `36a35853`. [The design](../decisions/books-that-lose-writes.md) has the options and the cost. This is the books' half of F30 and F31; what a request does with a missing row has its own entry. All the tests are the gateway's.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| F30 | After the database had gone back, one request bought 30 answers | A stopped peer emptied `keyless` at each reconnection | That is done once, and its refusal is final | `a_database_that_has_gone_back_is_dealt_with_once_however_many_gateways_find_that` |
| F31 | A crash of PostgreSQL made a request, or its retry, pay twice | The take and the release were not flushed | Every write is | `a_crash_of_the_database_loses_no_write_that_a_living_gateway_has_made` |
| F32 | A restored dump gave one sample to two calls | Only a running gateway could know | The books note their server, tables and timeline | `a_gateway_that_starts_after_a_restore_from_a_dump_offers_none_of_its_answers`, `a_new_timeline_counts_as_a_loss_unless_a_running_gateway_finds_all_its_commits` |
| F33 | A full queue dropped a release, and the retry paid again | All jobs were refused alike | An owed write is never refused, and takes effect once | `an_owed_write_outlasts_a_full_queue_and_takes_effect_once_whatever_replies_are_lost`; the simulator's kind `books` |
| F34 | A slow write made live books look copied | A file's time was compared with one from before the write | Books that a process has open are no copy | `books_that_a_gateway_has_open_are_no_copy_whatever_their_note_says` |
| G3 | So did a power cut | The time was journalled, and the data was not | The file's time is set back after each write | `a_power_cut_that_keeps_the_notes_time_and_loses_its_data_makes_no_copy` |

**A wrong guess.** The first fix for F34 set the time back only after a slow write. G3 showed that no write need be slow.

**Also mended.** Taking back an order that had never left the gateway was an ordinary write, and was dropped if the books failed. It is now owed. A gateway that put its removed books back took them for a copy.

**Still open.** A disk that is rolled back while every gateway is down looks like a crash (Q1). The design says why the judge cannot tell. On a file system with no times of birth, the note is still judged by its time of change, so G3 remains there.

`a_disk_that_is_rolled_back_offers_no_answer_that_has_been_sent_since` is expected to fail. [The runs](../runs/books-after-their-fixes.md) say what was checked.
