# B119: a stream is withheld after a like one that stalled and was closed

**Found by** an independent test of the fix for [B113](bug-B111-to-B117-hang-ups-and-reused-keys.md), which caused it.

**How it shows.** A stream with no key is closed, and its server dies before it claims. The same request then sends nothing until another server has made the whole answer. So it cannot be ended early, and pays for all of it, once.

**Cause.** The first server may still claim the answer short, and the request can pass over it only before its first chunk.

**Fix.** No stream is withheld. The request waits two seconds for the closed stream's claim, and then buys anew. A hang-up's note now says whether the server went on to send the whole answer. Such a purchase is taken up, however late its claim.

**Rejected,** by reasoning. Always to buy anew would pay twice for every short answer that is closed while the judge stalls. To stream the old purchase, and go on under a new one if it is cut, changes the id in mid-stream.

**Cost.** The old order keeps its part of a key's limit until it is claimed or expires, so a tight limit can give the new request a 429. A server that had made the whole answer, and had not sent it, was paid for it beside the new one. That became [B237](bug-B237-closed-stream-paid-whole-twice.md).

**Tests.** `a_request_after_a_closed_stream_whose_run_has_stalled_is_streamed_and_can_be_closed` and `a_closed_stream_whose_answer_was_made_whole_is_paid_once_though_its_claim_is_late`.
