# C40: log time waited for a crowd that had got in and left (fixed)

**How it showed.** `tollgate sim --kind crowd --seed 5092 --runs 1`, at `56cbedc6`. Log time gained under a second in 8,480 ms, of which 3,460 were excused. The last reason logged was `port_crowded`. The crowd had left, and nobody was absent.

**How often.** Once in 340 fresh seeds there. Then once in about 250 from seed 8000, at `0efbbdc5` with the patch for a beat: seed 8246, with 5,020 ms and none excused.

**Cause,** traced on seed 8246. A key that found the slots full was noted as turned away before anything had been decided. All 37 keys were in disputes, so each then got in. They were heard for seconds, and left. The leader no longer heard them, and so waited for the rest of their 12 s.

**Fix.** The note is dropped once the key has a slot there and is heard. To drop it with the slot alone would forget a key whose handshake then times out in a crowd.

**Wrong guess.** The first reading blamed the 12 s that the judge gives each key's *turn*. But the pause ends 12 s after the last refusal, whatever turns are left.

**Test.** judge `the_clock_does_not_wait_for_a_party_that_found_the_slots_full_got_in_and_has_left`. Neither seed was run again with this fix alone, and any other change gives it another run.
