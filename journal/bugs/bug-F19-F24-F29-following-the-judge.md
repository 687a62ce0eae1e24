# F19, F21 to F24, F29 and G2: rows that missed the judge's news

**Found by** independent tests of `36a35853`. The designs are [the cursor](../decisions/books-follow-from-a-cursor.md) and [periods](../decisions/books-have-one-home.md#periods). The tests are the gateway's, unless marked.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| F19 | A second restore of the judge erased kept proofs | A claim that came back was taken for another, and its file was cleared | The file stays, and is compared with the claim by its own receipt. One of another claim is set aside | `a_restore_of_the_judge_deletes_no_proof_and_leaves_none_wanted` |
| F21 | A pending lie was pruned, and missed its refund and webhook | Rows were pruned by count alone | Only below the number that the judge has closed | `a_row_is_pruned_only_once_the_judge_cannot_change_it_and_its_news_has_been_heard`; rules `a_refund_is_listed_for_good_and_its_answer_is_closed_only_once_its_tokens_have_gone` |
| F22 | Each restart began the search for missed refunds again | It asked about every answer, and kept its place in memory | The judge lists refunds, and the books keep the place | `a_missed_refund_is_found_without_a_question_about_each_later_answer`, `a_restart_goes_on_with_the_lap_and_the_review_that_it_finds_and_then_makes_another_lap` |
| F23 | After a restore, an undone answer held its key's limit for an hour | Migrated and adopted rows had no epoch | Every row gets one that is no earlier than its order's | `books_of_format_3_keep_their_purchases_and_periods`, `an_answer_that_was_bought_elsewhere_gets_an_epoch_for_a_restore_to_void_it_by` |
| F24 | Yesterday's refund lifted today's limit | A fixed total was subtracted | Spending is kept by the day of the order | `a_refund_goes_to_the_period_of_its_answers_last_order` |
| F29 | Undone answers counted as unkept proofs. A webhook with a query and no path was never posted to | Closed rows were counted. The request's target began with `?` | They are left out. It gets its `/` | The first; `a_url_with_a_query_and_no_path_is_posted_to_at_its_root` |
| G2 | A clean stop lost the last second's proofs, a published one too | They were fetched on a poll, which a stop did not wait for | Publishing fetches the proof before it answers. A stop fetches the rest, for up to 10 s | `a_proof_is_in_the_books_when_its_publishing_is_confirmed_or_its_gateway_has_stopped` |

**Rejected for F23.** Counting a missing epoch as 0. In a market that had ever been restored, that would void an order which can still be claimed, and its claim would never be charged.

**Still open, of G2.** A gateway that is killed loses its last second's proofs, if no gateway runs on its books within the judge's retention. Ending that needs the proof to be made from the purchase itself, before the response. That was not tried. `a_proof_that_is_wanted_is_in_the_books_once_its_sale_is` is expected to fail; it shows the gap in the rows, and kills no process.
