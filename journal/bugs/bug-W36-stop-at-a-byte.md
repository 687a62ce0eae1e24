# W36: the stop string U+FFFD cut sound text

Fixed.

**How it showed.** With `"stop": "\ufffd"`, an answer that was `你a` came back empty, with `finish_reason: stop`, and was paid for. Any character with the byte 0xBD did it.

**Found by** the tester of promises, on real processes.

**The cause.** A stop string goes into the order if it is one token. The gateway tested that by decoding its last token, and any part of a character decodes to U+FFFD.

**The fix.** It compares bytes.

**Test.** gateway `a_stop_string_does_not_stop_the_run_at_a_part_of_another_character`.

**What it cost.** Nothing. A keyed retry of such a request across the upgrade is another order, and is refused as spent.
