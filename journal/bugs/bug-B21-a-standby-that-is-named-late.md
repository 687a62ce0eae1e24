# B21: a standby that was set up during its server's outage never defended

**Found by** an independent test of disputes, on real processes.

**How it showed.** A challenged server was down for half of its allowance. Its owner started a standby and then named it, in the manual's order. The server was later lost in the same contest, and its right answer fell beside a standby that was ready.

**Cause.** The standby enrolled before it was named, and was refused as `NotAdmitted`. A wildcard arm dropped the orphan, and the judge says only once in a contest that a server is late.

**Fix.** `Refusal::retry` says of every refusal, with no wildcard, whether it is for now or for good. Enrolments, challenges, passes and moves all go by it.

The judge also lists a server's games for a standby only while that is named. So a standby that started, or had a gap in its feed, while it was not named never learned of a move that it owed. It now reads its server's account four times a response window, and asks for its games again after each naming.

**Rejected.** An event for a naming would save those reads, but every event of the feed belongs to an answer.

**What it costs.** Those reads.

**Tests.** player `a_standby_that_is_named_after_its_enrolment_was_refused_saves_the_answer`; the simulator's kind `consents`, with the planted bug `standby-ignores-its-naming`. The simulator did not catch the dropped orphan when that alone was planted, since the new look after a naming finds it again.
