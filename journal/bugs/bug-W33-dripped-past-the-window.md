# W33: a server could keep its buyer listening until its claim was final

Fixed by [a third design](#the-third-design), but for [a link that is too long or too full](#what-is-left). It needs no load.

**Found by** the author of [W32](bug-W32-evidence-waits-in-line.md)'s fix, by reading.

**How it showed.** A server claimed the right answer at once, and then streamed a false one, a token every 3 s. The window of 30 s closed first. The user had paid for text that was not the claim's, and the server kept its stake.
An order lives for a minute and more, so `tollgate up`'s window of 60 s was open to this.

**The cause.** A buyer looked for a claim only once a server had stopped sending. Looking sooner is not enough, since the false token can come last, after the window.

**The fix.** A purchase that is still listening looks for a claim every quarter of the window. A quarter after it has seen one, it leaves the server and reads the claim from the judge. What was streamed either contradicts that, or is
finished from it. The count runs on from one server to the next, so accomplices that decline slowly gain nothing either, by reading.

**Test.** gateway `a_server_cannot_outlast_its_claims_window` puts the false token first and last. It failed without the fix.

**What it cost.** Two reads for each quarter of a window that a purchase lasts. A server whose receipt comes a quarter of a window after its claim counts as having failed, and the answer then has no log-probabilities.
Each wait is at least 2 s, so a window of 4 s or less is not covered. No format or protocol changed.

## An independent review

Honest servers held, under a window of 8 s. One that ran for 7 s was not left, nor was one whose receipt came 1.5 s after its claim. One whose receipt came 7 s late was left, and its answer was read from the judge.
Each answer became final and was paid for once, though a second server was on offer.

**A drip to a full gateway still outlasted a short window.** The look for a claim was not [owed](bug-W32-evidence-waits-in-line.md), so its two reads each waited in the whole line before the grace began.
With 1,023 retries under way, a line of 12 s and a window of 28 s, the lie became final in every run. `a_full_gateway_proves_a_lie_that_is_dripped` shows it.
By calculation that takes a window of under about seven lines.

One fix was tried, at `32eb3419`, and undone. The look was owed, the grace counted from the claim, and a stale claim kept other reads few. The test passed four times, and then failed on a busy machine.
By calculation it also let a full gateway's looks crowd out a proof's reads, which would bring W32 back.

By calculation it is not enough to make the look owed: the line fills again once the look is done, and the proof's first reads wait behind it.

## The third design

- **No token is streamed while a look is overdue.** A token goes to the user only within a quarter of a window of the last time at which there was surely no claim. Later ones wait for the next look, the receipt or the claim.
- **The look runs beside the whole purchase.** Before, each order began it afresh, so a server could restart it by hanging up or declining.
- **A slow look keeps the line short,** from a thirty-second of the window on, until the claim has been read. Its reads are owed from the first replica that shows a claim.
  Until then they wait in a lane of their own, so a gateway's looks do not crowd out a proof, and do not count as a backlog.
- **Once it has the claim, it needs no more reads.** It holds every excerpt against the claim, and files the first that differs.
- **A claim that is final is delivered,** if no other token was streamed. Before, a contradiction that came too late gave the user an error for an answer that it had paid for.

**Tests.** gateway `a_full_gateway_proves_a_lie_that_is_dripped`, `a_server_that_hangs_up_does_not_restart_the_look_for_its_claim` and `no_token_is_streamed_while_a_look_is_overdue_and_the_user_gets_the_claim`.
`tokens_that_were_held_back_are_streamed_with_the_receipt` guards the honest case. client `an_owed_read_passes_a_crowd_of_late_looks` and `a_look_does_not_wait_behind` pin the lanes.

**What failed.** In a draft, every slow retry began a look as it ended, and dropped it. Those reads filled the line again, and the first test failed. A retry now waits a quarter of a window before it looks.
The next draft passed twice, and then failed twice at loads of 350 to 520. With log time at half its pace, the retries gave up after 30 s of real time, and each that did let the next be sent. That filled the line again.
Beside late work, a read that is given up now keeps its turn for a second. By reading, an election also sent the whole line again, so a read now needs its turn each time that it is sent.
client `reads_that_are_given_up_one_after_another` and `an_election_does_not_send_the_whole_line_again` pin those.

**The test's line was wrong.** The two tests of a full gateway still failed in 8 of 16 runs with 20 or more threads waiting for each core. In the one that was traced, the buyer sent all its reads again before any look was due.
The test kept the places of those that it had given up, so its line of 12 s took 25. A replica drops such reads, and now the test's line does too. Its length, the window and the drip are as they were.

**What it cost.** A stream that has lasted a quarter of a window pauses while the judge does not answer. While a look is late, other reads go out 16 at a time. A look that finds a claim makes five or six reads, where it made two.
Nothing was timed. No format or protocol changed.

**The limit.** A false token that was streamed in time is proved false if one pass through the line takes under about two thirds of the window, by calculation.
A judge that does not answer this gateway for longer is [an absence](bug-W1-deaf-leader.md), and the user is then told to discard the tokens.

**A tester's attack.** Real servers' tokens were falsified and dripped, with hang-ups, silences and pauses of the judge. All 206 lies that were shown fell, in two runs. The build before the fix passed that too, so it shows only that nothing broke.
The same tester found the test's new line as strict, by reading. Both tests of a full gateway fail with it on the code before the fix.

## A long link

**Found by** a tester of [X36](bug-X36-narrow-for-ever.md)'s fix. It is older than that.

**How it showed.** A gateway made 250 purchases a second, 0.3 s from a judge that answered at once, under a window of 8 s. Of 139 false streams, 46 became final. So did 87 of 151 at 0.9 s and 12 s.

**Cause.** A look was late, and a reply slow, for the length of the link alone. So looks went 16 at a time, and waited for each other until the window had closed.

**Fix.** Work is late six round trips later, and a quick reply may take one more. The six count for half of the window at most, since a replica can seem far at will. With a quarter, 42 of 163 still stood at 0.9 s. With half, none of 133 did, in one run.

**Tests.** client `a_look_is_not_late_for_the_length_of_its_link` and `nor_does_the_length_of_its_link_keep_a_lane_narrow` fail without it.

**Cost.** A long line is cut short that much later. A replica with a [stolen key](bug-C2-stolen-key.md) can add 30 s, or half of a shorter window.

## What is left

A proof begins a quarter of a window after the order, and takes seven round trips. So the window must be longer than about ten of those, counted with any wait on a link that is full.
A tester held a gateway that made 200 purchases a second to 1.5 Mbit/s, under a window of 12 s. About half of the false streams became final, with the fix for long links and without. At 0.8 Mbit/s nearly all did.
The user is told `diverged`, and the server is paid. `a_streamed_lie_falls_however_slow_the_link_to_the_judge_is` is expected to fail.

No cure is complete while tokens are streamed before the claim, since the link can fill just after one has been shown. To stream nothing while many looks are late would spare the later purchases, and was not built.

[Late contradictions](../decisions/late-contradictions.md) have since closed this: the buyer is refunded.
