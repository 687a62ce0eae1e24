# B46: the explorer said false things

**Found by** an independent test of the explorer, in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A completion's id showed as final, though later choices were overturned | The id is the first choice's, and the judge is not told which answers one request bought | Every answer's page says that it covers one choice, and links to its user's purchases around it |
| A reload in mid-stream lost a paid purchase, and a broken stream said "network error" | The playground kept a purchase only once it had a receipt | It keeps the order with an `Idempotency-Key` before it sends it. A reload, or a button, takes it up |
| With three replicas paused, all five were called silent for one second in five | While the log stands still, a mirror hears a replica only when it dials again, every 5 to 7 s. The page allowed 5 s | It allows 12 s, and calls those that lack a quorum "waiting" |
| "The server's output" was not what a cheated buyer got, and the playground ended in a raw error | The explorer has only the claim. The playground followed only answers with receipts | The card is "The claimed output", and says when other tokens were sent. The playground follows any answer whose id it knows |
| A published text stayed "private" on an open page | The page stopped asking once the answer was settled | It goes on, every 2 s, until nothing can change |
| A key in curly quotes made the gateway "unreachable" | A browser refuses that header with the error of a failed connection | The key is looked at first |
| A page past a list's end said "Nobody has bought an answer yet" | Every empty page had its list's words | Only a first page has, in every list |
| The list "Unaudited" was empty, though few answers had an audit | `unaudited` is the protocol's name for an audit that lapsed | The list, the pill and the tile say "lapsed" |
| "Answers a second" changed with the chart's span | It was taken over ten of the chart's samples | It is over the last minute, and says so |

**Rejected.**
- Telling the judge which answers belong together. That would change the protocol and tell the public more.
- A list of all answers with no audit, as the test that was expected to fail had it. The archive has no index for it, so in a market that audits everything each request would scan all answers. The list "Final" already marks each as unchecked. That test was replaced by one of the label.

**Cost.** A replica that has stopped is called silent 7 s later. A playground's stream runs to its end though its tab is closed, as any with a key does.

**Tests.** Eight are cases of `a_browser_is_told_what_is_late_stopped_or_unchecked`, and the fourth is `a_buyer_that_was_sent_other_tokens_than_were_claimed_is_told_so_and_of_its_refund`.
The banners for a gap and for a mirror that is behind had tests on altered replies, but for two wordings, which now have. `a_deviation_in_the_archive_reaches_the_browser` follows the banner for broken rules from the archive itself.
The fourth's test first failed now and then, since it took every lie of `--lie output` for a false stream. The cheater draws its kind by lot, so the test now buys until it meets one.
