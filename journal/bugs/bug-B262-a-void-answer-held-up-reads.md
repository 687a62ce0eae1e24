# B262: a void answer held up reads while a replica was down

**Found by** an independent test of the fix of [B242](bug-B242-a-watcher-reported-past-lost-tokens.md), on real processes. The build before that fix has it too.

**How it showed.** Some answers were voided while a watcher was away, and a cheater then sold five lies with sound tokens. One follower was killed, and the watcher came back. Its read named a void answer, and never returned. All five lies became final.

**Cause.** A read failed if a silent peer might have any payload that it lacked, even that of an answer which every replica had already said it lacked.

**Fix.** A read asks no peer for the payload of a void answer.

**Cost.** A replica that lacks some of a page's payloads looks up those answers' statuses first.

**Limits.** Only read: a backup and a refill still wait for a silent replica until a void answer's retention ends.

**Test.** judge `a_void_answer_holds_up_no_read_while_a_replica_is_down`.
