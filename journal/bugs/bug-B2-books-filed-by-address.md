# B2: the books were filed by address, in a cache

**Found** by an independent test of the gateway. After a restart of `up --port 0`, a key listed nothing and had spent nothing. Cleaning the unit's cache did the same, with no warning.

**Cause.** The log was `CACHE/gateways/ADDRESS.CLUSTER.sqlite`. Signed tokens had the same mistake.

**Fix.** Both are in `--data`, and the earlier files are taken over. A log that is removed while it is open is written back. The places that were rejected are in [the design](../decisions/the-books.md).

**Cost.** The log's format is 2. Gateways of one host that share a cache share their limits by default. The first default [was a mistake](bug-B73-to-B82-after-the-books.md).

**Test.** `purchases_outlast_a_restart_on_other_ports_with_no_cache_and_an_emptied_data_directory`, `a_log_that_is_removed_under_its_gateway_is_put_back`, `a_server_is_held_to_its_signed_tokens_by_a_gateway_with_another_cache` and `the_logs_of_every_earlier_address_are_taken_over_whole_and_only_once`.
