# B39: one flipped bit in the hub's cache changed the model

**Found by** an independent test of models and their cache.

**How it showed.** A damaged listing moved a name to the newest commit, or hid a file. A damaged fingerprint kept a server from ever starting.

**Cause.** The hub's answers were kept as plain JSON. Any that parsed was believed, and one that did not counted as never asked.

**Fix.** Each has a checksum. A damaged fingerprint, or a commit's listing, is asked for again. A damaged pin cannot be, so it is refused with the commits that the cache has. The cache used to delete a damaged file before making it again, which would have turned that refusal into a silent move at the next start. A small file now stays until it is replaced. Directories are synced after a rename.

A file from an earlier release is given its checksum when it is first read. Since it may have rotted by then, a cached download that contradicts its fingerprint makes the hub be asked for that again. A listing is kept under its revision and under its commit, so if those two differ, the hub is asked for the commit's. The first fix believed the second.

**Cost.** One more key in those files, which earlier releases ignore.

**What is left.** A model that is named by its commit has one listing. If that rotted before this release, and still parses, it is believed: nothing in the cache contradicts it, and such a cache must open with no hub.

**Tests.** `no_flipped_bit_in_what_the_hub_once_said_changes_the_model` and `a_cache_from_before_checksums_opens_with_no_hub_and_a_wrong_fingerprint_in_it_heals`. Also `a_listing_that_rotted_before_it_had_a_checksum_hides_no_file`. All failed before.
Expected to fail: `a_listing_that_rotted_before_it_had_a_checksum_hides_no_file_of_a_model_named_by_its_commit`.
