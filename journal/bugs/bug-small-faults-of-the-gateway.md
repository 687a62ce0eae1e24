# Faults of the gateway that an outside test and a review found

Current. [Two](#what-has-no-fix) have no fix, and [one](#open) is open.

## Choices that were paid for in vain

A response has all its choices or none, and a retry takes up those that were bought. So a request is only *divided* if its retry cannot pay for the rest. There were three ways to that.

| Way | Fix | Test |
|---|---|---|
| One choice fails, as every open order does when its gateway wakes from a long pause. Its credits come free with the 503, and another request takes them | If any choice was bought, the others' holds are left for 90 s. The retry goes ahead of those who wait for them | `the_credits_for_a_choice_that_has_failed_are_kept_for_its_retry` |
| A gateway is paused between recording an order and sending it. That choice's hold on the balance lapsed in 20 s, since only its siblings' were kept | The transaction of the first order keeps all of them | `the_holds_of_choices_lapse_together_and_not_while_an_order_for_one_can_be_claimed` |
| A small purchase at a peer skips the line for a balance, and takes its last 0.4% | Its record fails if the line holds over 1/256 of the balance, and a request for several choices counts such orders as ahead of it. Neither adds a transaction | `a_small_purchase_at_a_peer_does_not_take_the_last_credits_of_several_choices` |

**A wrong guess.** This entry used to say that recording all of a request's orders in one transaction would be the fix. It would not. A row holds only a key's limit, and not the balance. It expires a minute later, and is withdrawn if its server is out of reach. And each choice would have to wait for the slowest to choose a server. What matters is how long the funds outlive the request.
So each order still has a transaction of its own, and a lone choice is still funded by other code than several are: its default limit grows as it goes, and theirs are divided at the start.

A purchase whose holds have lapsed used to get a 503. It is now funded anew, as is one that must join the line after all.

## A sample that was marked as sent, and was not

| Way | Fix | Test |
|---|---|---|
| PostgreSQL commits the mark, its reply is lost, and it stays away. The gateway took the mark back by a task that tried every 500 ms, so the client's retry could come first | The books keep such *owed* writes, and make them before any other. That replaced the task, which every purchase had | `a_mark_whose_reply_was_lost_is_taken_back_before_the_first_retry_that_reaches_the_books` |
| A gateway is paused between the mark and its first byte, or cut off from the books. The client gives up, and its retry buys anew at a peer: 2 of 569 retried calls, in six pauses | An SDK's retry waits up to 30 s for a silent gateway that still holds a marked sample | `a_marked_retry_waits_for_a_peer_that_was_paused_just_before_its_first_byte` |

That wait is in vain if the gateway is dead, and was streaming a like call. A successor at its address ends it, on SQLite.
My first version waited only for a gateway that had been silent for 3 s. The test showed that one which woke after 2 s renewed its lease, and so ended the wait, just before it took the mark back.

## Others

| Fault | Fix | Test |
|---|---|---|
| `chown -R` counted as a move of the books, which forget their unsent answers then | The note beside them names its file's time of birth, where it went by the time of any change. An old note that `cp -a` writes over that file would pass too, so the file is made anew at each start and stop, and every 10 s. A file system with no such times keeps the old rule | `a_change_of_owner_makes_no_copy_but_an_old_folder_that_is_written_over_the_books_does` |
| After a restore of the judge, each undone order held its worst case for as long as the backup was old. A key that had spent nothing of 3,000 had 5,280 held | The judge now [voids such orders](bug-B80-undone-answer-claimed-again.md), so a row keeps its order's epoch, and is closed at once. The exception for answers that had ended by themselves is gone | `an_order_that_a_restore_has_voided_holds_nothing_and_a_later_one_stands`, and `an_answer_that_a_restore_has_undone_is_neither_listed_nor_counted` |
| After its server had crashed, a conversation moved twice. Its second order preferred a proven server to the one that its next turn would choose | A conversation takes one chance in a round, at any of its orders | `a_conversation_whose_server_fails_moves_once_and_takes_one_chance_a_round`. The twelve turns' test is as strict as it first was |
| `verify --model` passed a text that was cut, added to or put in parts | It passes only the exact text. A stop string and a cut look alike, so an honest answer with one is sent to [its proof](../decisions/lasting-proofs.md) | `a_saved_response_of_any_api_passes_with_its_model_only_if_it_shows_just_its_text` |
| A gateway that was started without its `--database` sold on the books that it had left | A file beside them names the database | `books_from_two_folders_add_up_in_a_database_however_often_they_are_moved_there_and_back` |
| A customer could read another's status and price by its id. An expiry in milliseconds was taken for one in seconds | A 404, and a 400 | `a_customers_key_is_stored_nowhere_manages_nothing_and_ends_with_its_revocation_or_its_maker` |
| A request for a retired model got the 503 for a model with no server | The directory reads the charter while it has no offers, so a gateway that sells asks the judge no more than before. The status stays 503, since the operator can open the model again | `a_request_for_a_retired_model_is_told_so_until_the_model_is_opened_again` |
| nginx set a gateway aside for 10 s at one refusal, so a rolling restart left none | `max_fails=0` | The outside check's `shared-database` |

## What has no fix

Nothing tells a gateway that stands still from one that has died. A dead one's credits must come free, and its clients must be served.

- One that stands still for over 90 s between two choices' orders can divide the request. Expected to fail: `a_gateway_that_stands_still_for_minutes_after_one_order_can_make_the_others`.
- One that dies, or stands still for over 30 s, between a mark and its first byte has a sample with no key paid for again. Only it could know that no byte has left. Expected to fail: `a_marked_retry_pays_once_though_a_peer_stands_still_for_minutes_before_its_first_byte`.

## Open

A customer's first request at a gateway waits in one line with made-up keys. That is known by reading, and has no test: whether the line forms depends on how soon the books' thread replies. Keys that a gateway can tell from made-up ones without its books would fix it.

## Tests on a slow machine

`a_repeated_request_gets_past_a_purchase_that_its_only_server_cannot_claim` failed in CI. With six copies on one busy core, the one that got its three judges started failed in its last wait. That gave an order two minutes of real time to expire, which takes a minute of log time. A starved judge may [run at a fifth of its pace](bug-T6-untraced-failures.md#no-clock-keeps-both-rules), so the test was wrong.
Every wait of the gateway's tests now lasts two minutes of log time, or of real time if that stands still. This test also has one judge in place of three. It then passed on starved cores, in 153 s.

T15: three tests unwrapped the outcome of a contradiction, which is a refusal if the client has sent it twice. They now read the answer's status.

**Far slower machines.** The gateway's 341 tests of markets also ran, twenty at once, on nine cores at a load of 250 to 450, where each took five to twenty times as long. Fourteen failed or were ended at 400 s, and each of those then passed with fewer at once. Most had a 503 from a judge or a server that was rightly found slow. `no_choice_is_ordered_while_another_requests_order_has_the_idempotency_key` took a stream's early 200 for its result, by reading. Those were left as they are.

**But for the retired model's, the new tests were not run without their fixes.** The scripts of the outside test had shown most of the faults on the earlier build.
