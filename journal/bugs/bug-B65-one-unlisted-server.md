# B65: one retired server failed a whole `provider.only`

**Found by** an independent test of the clients.

**How it showed.** A request that allowed two servers got a 400 once either had retired.

**Cause.** Every name had to be listed.

**Fix.** Names that are not listed are passed over, unless that leaves none. A name that two servers share is still an error.

**Cost.** A misspelt name beside a right one goes unreported. The directory cannot tell it from a server that has left.

**Test.** gateway `a_named_server_that_has_left_is_passed_over_while_another_named_one_sells`.
