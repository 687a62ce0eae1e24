# T10: a check's count of instructions depended on how the build was split

**Fixed.** The test was right.

**Found by** CI, when it was run with `CARGO_INCREMENTAL=0`. The signature of a full batch took 1,103,622 instructions, where a million are allowed. The default build took 954,928, and `551bab3a` took 939,626 with that setting.

**Cause.** Each field of each act is appended to the hasher's buffer. `Act` had gained two kinds, and with that setting the compiler no longer inlined the append.

**What failed.** To force `write_all` inline left a call inside the vector's own append, and 1,091,709 instructions.

**Fix.** The buffer is an array that each thread keeps, so a field is one copy of a known length. That takes 801,494 instructions with that setting, and 843,239 without. No hash changes.

**Test.** rules `among_many_games_no_check_takes_many_instructions_or_more_than_it_paid_for` is unchanged. It fails without the fix under that setting.

**Cost.** 8 KiB for each thread.

A tester read the change, and found nothing.
