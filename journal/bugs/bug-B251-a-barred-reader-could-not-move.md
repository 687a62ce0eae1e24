# B251: a reader that was barred after a restore could not play its games

Not current: [a history that begins closed](../decisions/closed-histories.md) has no bars, and no time runs against a player in it.

**Found by** an independent review, by reading. A test on the paused clock then showed it.

**How it showed.** From a restore until the operator has repeated a removal, replicas [bar that reader](bug-B142-restore-admits-a-removed-reader.md). If `operator wait` was cut short, the key's moves got `Busy` while log time ran, so it would forfeit games that a removal leaves it. A server that had once been a reader could neither defend nor claim.

**Cause.** The bar refused every transaction and every read, which is more than the removal does.

**Fix** (`recovery::removed_readers`). It puts off only what needs the admission: reading, challenging or defending an answer that the key could not read after its removal, taking a seat, and a seat's reports. The rest of the same batch goes through. A public market bars nobody, since a removal changes nothing there.

**Cost.** While something of its own is put off, the key's moves wait up to 0.1 s more. Its seat can be drawn until it misses its report or the removal is repeated, which is [B263](bug-B263-a-barred-seat-reads-new-audits.md). A list of answers waits whole if any of them must.
