# The third check

Done by someone who wrote none of the system or its tests: a reading, as an attacker, of all that was changed for speed and for
memory, and a review of every test and check that was changed with it. What the reading found is in
[bugs.md](bugs.md#found-by-a-second-reading-of-the-changes-made-for-speed).
