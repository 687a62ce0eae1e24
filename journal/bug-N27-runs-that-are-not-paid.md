# N27: a server can do work that is never paid (open)

**Found by** reading, in [claiming what was accepted](claiming-what-was-accepted.md#what-was-not-done).

**A run that outgrows the server's memory is stopped unpaid.** Only its first tokens have room set aside, or few chats could be served at once. Gateway `a_run_that_outgrows_the_memory_is_stopped_at_no_cost_to_its_users_trust_and_fits_alone` shows it.

**Two processes with one key can cost each other their open sales,** if the newer lowers the speed. To raise it again would risk a collateral to save a price. This has no test.

No fix was tried for either.
