# N22: an old image of the operator's directory founds a second judge (open)

**Found by** going through what the journal admits: [histories](histories.md).

**How it shows.** All five replicas start on empty directories, and the operator's directory is as it was before the founding. `operator wait` founds a new judge, which denies all that the first acknowledged.

**Cause.** Only the operator's record says that a founding has been spent. A one-time step on each host, without which an empty directory never qualifies, would close it. That changes how every judge is set up. No fix was tried.

**Test,** expected to fail: judge `an_image_of_the_operators_directory_from_before_the_founding_founds_no_second_judge`.
