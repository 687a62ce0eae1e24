# B91 to B98: what the gateway's later fixes broke

**Found by** an independent test of the fixes for [B73 to B82](bug-B73-to-B82-after-the-books.md), [B51](bug-B51-change-of-price.md), [B47](bug-B47-smaller-faults-of-text.md) and [B83](bug-B83-prefill-loses-text.md).
`630d404a` has only B97 and B98.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| B91 | A gateway restarted with its default cache named by `XDG_CACHE_HOME`, or moved. It listed 0 of 9 purchases, and a limit of 100 paid 198 | The books' default place went by whether a variable was set | A cache whose books are in the state directory gets a mark, which moves with it. To prefer any books in the state directory would have brought B75 back | `the_books_follow_a_cache_that_was_named_unless_a_unit_has_a_state_directory` |
| B92 | One of two servers raised its price, and 9 of 16 waiting requests got a 429. With two choices, some paid for one | An order that passed the limit ended the purchase | The next server is tried | `a_server_that_has_grown_too_dear_for_the_limit_is_passed_over` |
| B95 | An empty prefill cut the newlines off the assistant's header | Trimming the content went on into the header | An empty prefill is appended to the plain prompt | `an_empty_prefill_leaves_the_header_whole_under_a_template_that_trims` |
| B96 | `include: ["message.output_text.logprobs"]` got a 400, where it had been ignored | That is deliberate, but had no upgrade step | The changelog has one | |
| B98 | A key behind a `#` that followed a quote went on buying | B82's fix took `#` for a comment only after white space or a comma | It is one after a string too | `a_mistake_in_the_file_keeps_no_deleted_key_working_and_costs_no_other` |

## Still open

No fix has been tried for these, and none has a test yet.

**B93.** After a kill, an operator replaces the database alone with an identical copy. The next start sets its write-ahead log aside as `.replaced-wal`, with no warning, and the purchases in it are missing: a limit of 100 paid 198.
B77's fix pairs the two files by inode and birth time. Pairing them by content should cure it.

**B94.** A reused `Idempotency-Key` with two choices, another prompt and a limit that covers one choice gets a 402, "the balance is 0", where a 422 is due. Nothing is charged. The claimed choice has a share of nothing, so no order is made that would find the key spent.

**B97.** After 3 of 12 clean stops, some purchases were only in the write-ahead log. Nothing is lost while the two files stay together. The cause is untraced.
