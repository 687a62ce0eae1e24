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

[B93 and B97](bug-B93-log-paired-by-inode.md), and [B94](bug-B79-choices-paid-in-part.md), were fixed later.
