# B73 to B82: what the new books broke

**Found** by an independent test of [the change](../decisions/the-books.md), within an hour of it. All but B78 were new.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| B73 | A key that reused another's `Idempotency-Key` from before the upgrade could read her prompt, and her retry paid again | Any order of a purchase made its key the owner | Reading needs the very id. An order counts for nothing once another answer has spent the nonce | `a_keyed_purchase_of_an_earlier_release_is_paid_for_once_and_goes_to_one_key` |
| B74 | With a lasting cache and a home that did not last, a limit of 100 paid 297 | The default was in the home. An upgrade step was wrongly thought enough | A cache that was named or mounted holds the books, apart from any address. To clean it while the gateway is stopped loses them | `the_books_follow_a_cache_that_was_named_unless_a_unit_has_a_state_directory` |
| B75, B81 | Gateways with different caches posted each other's events, and a paused one stopped the other | The same default | The same | The same |
| B76 | The takeover gave a pending event to another gateway's webhook | It dropped the event's address | The event waits for the webhook at that address | `the_logs_of_every_earlier_address_are_taken_over_whole_and_only_once` |
| B77 | A backup that was renamed into place was corrupted | SQLite applied the last file's write-ahead log | A note pairs the two, and a log that outlives its file is set aside. That left one run with a file that was malformed without its log, most likely from an exit in mid-checkpoint, so a stop now waits for the close. A copy over the file's own bytes is not noticed | `a_backup_that_is_put_in_place_does_not_get_the_write_ahead_log_of_the_file_before` |
| B78 | A reused key bought further choices while the first request ran | Only claimed choices went first | Those with an open order here do too. A stream still goes on at its first token | `no_further_choice_is_bought_while_an_open_order_has_the_idempotency_key` |
| B80 | After a restore, undone answers that cost 300 reserved 6,170 | Each went back to its order's most | Each reserves its price. A server that claims it again at a greater length can pass the limit | `an_order_holds_its_reservation_until_it_is_claimed_or_expires_even_if_its_claim_is_undone` |
| B82 | After a missing quote, a path's slash suspended sound keys | Any slash began a comment | Only `//`, `/*`, or a mark after white space or a comma does | `a_mistake_in_the_file_keeps_no_deleted_key_working_and_costs_no_other` |

The fixes of B74, B77, B78 and B80 left cases out, and have been replaced: see [B74](bug-B74-only-books-in-a-cache.md), [B93](bug-B93-log-paired-by-inode.md), [B79](bug-B79-choices-paid-in-part.md) and [B80](bug-B80-undone-answer-claimed-again.md). [B81](bug-B81-paused-peer.md) has its own fix too.
