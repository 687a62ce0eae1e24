# N13: decoys can leave a watcher unable to defend a lost server (open)

**Found by** [the attack on the tree](attack-on-the-tree.md).

**How it shows.** A cheater is late on right answers that its accomplice has challenged. A watcher bonds each, until half of its stake is locked. A lost server's right answer then has only its standby, and falls without one.

**Cause.** A volunteer needs a bond for each answer, and cannot tell a decoy from an answer that needs it. [The larger cap](bug-B19-a-lost-servers-answers-and-the-cap.md) makes the same attack on the cap 32 times as dear, and does nothing for the stake.

**Why it is open.** The cure is to call a seat to defend, on its seat's bond, before a timeout overturns an answer. That is a new stage of the game, which must be model-checked, and it delays every verdict on a silent cheater. It was not tried.

**Expected failure.** rules `a_seat_whose_stake_decoys_have_tied_up_still_saves_a_lost_servers_answer`.
