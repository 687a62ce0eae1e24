# X25: after a gap, the explorer could have a step proof and show no ruling

Fixed.

**How it showed.** A game's last dissection fell in a mirror's gap, and its last pick did not. The game's page had the proof, but no ruling. It was seen once in three runs with random faults.

**Found by** a tester of the clients, on real processes.

**The cause.** A proof is checked against the roots at the two ends of its step. The archive worked those out from the dissection, and a snapshot gives only the ends that a game has reached.

**The fix.** With each proof, the archive copies the ends of its step from the rules' state. Earlier rounds may still lack roots after a gap, and games that were archived before this are unchanged.

**Test.** archive `a_proof_has_the_ends_of_its_step_whichever_entry_was_in_a_gap` fails without it.

**What it cost.** One read of the state and 64 bytes for each proof. The format is the same.
