# X27: a killed `init` left keys on which the next failed

**Fixed.**

**Found by** a tester of the operator's tools, as a lead. A test then showed it.

**Cause.** The keys were written first, and a key is never overwritten. Nothing told those of an unfinished cluster from those of one whose file is lost.

**Fix.** A list of the public keys is written first, as `cluster.toml.unfinished`. The cluster file takes its place last, and is then renamed. The next `init` removes just the keys that such a draft lists, under a lock on the directory.

**Test.** wire `a_founding_that_was_cut_short_stops_no_other_and_no_other_key_is_removed` fails without the fix.

**Cost.** An `init` waits while another holds that lock. Where the file system locks no directory, it removes nothing and fails, as before.
