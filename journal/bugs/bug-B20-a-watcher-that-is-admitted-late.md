# B20: a watcher that was admitted late never did what it had heard of before

**Found by** an independent test of disputes, on real processes.

**How it showed.** A watcher started a second before the operator admitted it, while a server was late. It was ready 23 s before the deadline, volunteered for nothing, and the right answer fell. When it was drawn to audit such an answer it never did, and lost one seat bond after another.

**Cause.** It asked for the answer's transcript before its admission. The client turned the refusal into an empty list, and the solver dropped the job without telling the game tracker. The tracker went on believing that the replay was under way.

**Fix.** Only the game tracker ends a job, and only on the judge's word.

- A transcript that does not come is fetched again for as long as it has a pending move: 16 times a response window, and at least every 2 s.
- `transcripts_of` waits out a refusal, and `try_transcripts_of` returns it. The same mistake lost the challenges that a slow watcher had put off, and the answers whose audits were taken away.
- The judge refuses a query only if it withholds every answer. So what a page leaves out is asked for again by itself, even by a watcher that reaches only one replica.
- After a gap in the feed, an orphan that the judge no longer lists is dropped, as games and audits already were. Otherwise it could now be fetched for ever.

| Other option | Why not |
|---|---|
| Start the player after the admission | A removal and a new admission lead to the same state, and open games need no admission |
| Wait for the admission inside the fetch | Waiting fetches would hold all the permits for queries, which open games need |
| Ask for all duties on a timer | The feed already says when it has skipped, and an idle party would no longer cost only a heartbeat |

**Wrong turns.** At first a list of late servers that had been asked for before a gap could confirm an orphan that ended in the gap. The new test showed that, and a reply now carries the count of gaps. The simulator's new scenario first let audits lapse after 20 s, which they rightly did while the operator had barred every seat.

**What it costs.** One more query when a list of transcripts comes back incomplete.

**Tests.** The simulator's kind `consents`, with the planted bug `withheld-transcript-is-given-up`; client `a_withheld_transcript_is_waited_for_even_if_another_is_shown`; player `an_orphan_that_is_settled_in_a_gap_in_the_feed_is_dropped`.
