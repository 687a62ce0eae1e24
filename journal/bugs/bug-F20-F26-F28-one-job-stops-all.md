# F20 and F26 to F28: one job or one host stopped all

**Found by** independent tests of `36a35853`. All the tests are the gateway's.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| F20 | Kept proofs were late or lost beside a gateway of another model | Any gateway leased any proof | It takes only those whose user and model it has | `a_proof_is_fetched_by_one_gateway_once_it_is_claimed_and_kept_for_its_time_or_for_good` |
| F26 | A quiet key's list delayed purchases by 20 s | PostgreSQL walked all answers in the lists' order | The list asks for an order that only the key's index has, takes one page of that, and then drops other keys' rows. The list of customers' keys had the same form | `a_quiet_keys_lists_read_no_more_rows_than_they_may_return` |
| F27 | A frozen primary blocked the failover | One timeout covered all hosts, and a reply was awaited for 300 s | Each host has its own, and a second's head start. While a reply is slow, the gateway asks every 2 s whether the URL leads to another server | `a_frozen_first_host_keeps_neither_a_new_nor_a_running_gateway_from_the_second` |
| F28 | One prompt gave every key 503s on a LATIN1 database. Behind a pooler, gateways made second books | Any failed job marked the books faulty. Nothing checked the database | Such a job fails alone. Both databases are refused by name | `a_value_that_the_database_refuses_fails_only_its_own_job`, `a_database_that_cannot_store_all_text_is_refused_by_its_encoding`, `a_pooler_that_shares_a_session_is_refused_by_name` |

**The pooler.** A server's process id differs from the one in the greeting behind any pooler, but session pooling works, and that test would refuse it. So a second connection opens a transaction, and the first asks for its process again. In transaction mode the two share one, or the first gets another.

**Cost.** Each connection makes a second, brief one. A database in LATIN1 that sold without trouble is now refused; `tollgate books move` still reads it.
