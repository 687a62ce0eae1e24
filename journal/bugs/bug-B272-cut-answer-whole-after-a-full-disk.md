# B272: a cut answer was given out as whole after a full disk

**Found by** an independent check of clients' records.

**How it showed.** A chat with no limit and no key was closed while the gateway's disk was full. The same request, at a peer or after a restart, got 78 to 203 tokens of 8,160, with `finish_reason: length`. 630d404a had this too.

**Cause.** A short claim counted as an end at the last credit unless a note said that its reader had left. The note could not be written.

**Fix.** A stream that can be abandoned also notes each limit that it lowers. Its retry takes a short claim only if a note bears that out. So a lost note now costs a new purchase, and gives no wrong answer.

**Rejected,** by reasoning. To sign no permit until the note is safe: a full or hung disk would then bill every closed stream whole.

**Cost.** One more flush for such a stream on a short balance or limit. If it ends at the last credit and its response is lost, and its note is lost or it predates the upgrade, its retry buys anew.

**Test.** `a_chat_that_was_cut_short_is_not_given_out_though_its_hang_up_could_not_be_noted`.
