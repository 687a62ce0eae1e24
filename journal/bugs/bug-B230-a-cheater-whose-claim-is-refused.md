# B230: the test of the SDKs failed about one run in a hundred

**Found** when CI refused a commit on which it had passed: `test_a_stream_that_its_claim_contradicts_raises` failed, and its output was lost.

**How it showed.** I bought 700 streams from a cheater with `--lie output`. The 584th ended in `unserved`, "the output does not end where the stop rule fires", and so did all 116 after it. The test expects each stream to succeed or to end in `overturned`, and buys about eight.

**Cause.** There were two.
- The cheater replaces one token at random, and in half of its answers claims that token too. If the token is a stop token, or replaces one, the judge refuses the claim. This had already failed [the test of altered calls](crowd-after-outage.md) and, most likely, [one of the explorer's](bug-B46-explorer-says-false-things.md). Each time I changed only that test.
- The fix of [N31](bug-N31-stuck-purchase.md) knew two of the four refusals of a claim. With the other two, `BadPayload` and `Oversized`, a repeated request stayed with its purchase for as long as it was repeated. Its test had used a made-up refusal, and not the one that had shown the bug.

**Fix.** Such a token now goes only into the stream, so the judge takes every claim of this cheater. `--lie stop` still makes claims that are refused. No assertion has changed.
The gateway calls all four refusals `rejected`, as the manual says.

**Tests.** adversary `the_judge_takes_every_claim_of_a_cheater_that_streams_other_tokens`, and gateway `a_repeated_request_gets_past_a_purchase_that_its_only_server_cannot_claim`. Both failed before. With the fix, each of 6,000 streams succeeded or ended in `overturned`.
