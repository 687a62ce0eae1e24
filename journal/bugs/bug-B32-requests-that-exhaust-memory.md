# B32: one small request exhausted a gateway's memory

**Found by** an independent test of the gateway's guards.

**How it showed.** A schema of 180 KB, or a chat of 884 KB, aborted a gateway that had 3 GiB. A key with a limit of 0 could send either.

**Cause.** Limits counted what a request holds, and not what it expands to. A list under `dependentRequired` was copied into every alternative before any step was counted. A call's name, of any length, was repeated in each of its results.

**Fix.** Whatever goes over a list or a text of a schema now pays for its length, before it allocates. An earlier call's name has at most 128 bytes, as a tool's has.

Reading every loop of the compiler and the chat layer found four more schemas that took over 256 MiB:

| Schema | Now |
|---|---|
| A long `required` behind 1,000 references | Each list is paid for, and each name is kept once |
| A long `patternProperties` behind 1,000 references | Only enough are read to refuse it |
| A long forbidden name behind 500 references | Paid for before it becomes a pattern |
| 16 patterns of 15 large look-aheads each | The cache counts automata, and not sources |

Also bounded, by reading alone: the copies that an exclusion makes, a pattern's length before it is translated, and the search for a result's call, which was quadratic.

**Wrong guesses.** Two more schemas, built to explode in `not`, were already refused in time by the limit on steps. Their tests passed before the fix, and were dropped.

**Rejected.** Compiling in a process of its own, as templates are rendered. It would bound the memory of one request, and still let each take half a gigabyte.

**Cost.** A chat with a longer name in an earlier call gets a 400.

**Tests.** `crates/constraints/tests/constraints/expansion.rs` compiles each schema under the kernel's limits on memory and processor time. Each of its tests failed before, as did `an_earlier_call_may_not_have_a_longer_name_than_any_tool`.
