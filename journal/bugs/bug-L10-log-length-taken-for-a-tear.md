# L10: one flipped bit in the log passed for a torn tail

**How it showed.** Each bit of a small log was flipped in turn. With bit 26 flipped the log opened without an error, and empty.
The rejoin rule treats a shorter log as an old disk, so one such disk loses nothing. But the replica gave no sign, still counted as whole, and had deleted records that may have been a last copy. Promise 8 says that it stops.

**Found by** the reviewer of [L7](bug-L7-whole-disk-called-failed.md)'s fix.

**Cause.** A record's checksum comes after its bytes, so nothing guarded its length. A damaged length of up to 4 MiB that reaches past the end of the file looks like a write that was cut short, and the library cuts the file there.
A flip in a record's type has other bytes read as a length, with the same result.

**Fix.** A length is followed by its complement, and the two must agree.

**Test.** `no_flipped_bit_in_a_log_is_taken_for_a_tear` flips every bit, and requires an error and an untouched file. It failed without the fix.
By reading, `a_corrupt_log_stops_its_replica` could have hit a length now and then, and failed.

**Cost.** Four bytes an entry, in replicas and mirrors. It is part of the data directory's format 3.
A log whose last sectors have rotted to zeros, or that has been cut short, still cannot be told from a torn one.

**An independent review** let the unwritten sectors begin at each byte of a record's header, also between a length and its complement. Every such log opened with the entries before the tear
(`a_tear_opens_wherever_in_a_record_the_unwritten_sectors_begin`).
