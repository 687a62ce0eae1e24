# Q14 and G9: a server's name never comes free, and two keys can own one (open)

**Found by** reading (Q14), and by an independent test of `36a35853` (G9).

**How they show.** A key that has once offered under a name owns it for good, though it never sells again. And two keys that take a name while log time stands still, as in the grace after an upgrade, both own it. `provider.only` then refuses the name, or picks the later key while the first is away.

**Cause.** `rules/src/accounts/names.rs` orders a name's keys by the log time at which they took it, and forgets none.

**The design.** [The patch beside this file](bug-Q14-names-never-come-free.patch) lets a name lapse a week after its key's last offer, and a withdrawal does not renew that. A key that returns later goes to the back. A new taker's time is always after those of the name's other keys. To free a name as soon as its offer goes was rejected: buyers who name a server would reach another whenever it is away.

It changes what the rules compute, and no stored row. **It has not been compiled or run,** for want of time. `of_two_keys_that_take_a_name_while_log_time_stands_only_the_first_owns_it` and `a_name_comes_free_once_its_key_has_long_stopped_selling` are expected to fail.
