# W11: a gateway that restarted forgot the tokens that a server had signed

This is the second part of [W11](bug-W11-buyer-kept-out.md).

**Found by** the first survey's reading of the project's own records.

**How it showed.** A server streamed a lie and hung up. Once the buyer had been restarted, the server claimed the right answer, and was paid.

**Cause.** The signed tokens, and the task that looked out for a late claim, were only in the buyer's memory.

**Fix.** Each try at an answer may have a file in the gateway's folder, with its order's expiry and its servers' excerpts (`buyer::unclaimed`).

- A streamed token is flushed there before the client gets it. Excerpts that are already waiting share one flush, so a slow disk does not put a server behind its pace.
- A purchase that is not streamed writes only if it fails. Until then nobody has seen its tokens.
- The next gateway examines each file's answer until there is a claim or the order has expired. It lists the folder again every five seconds, since the last gateway may still be finishing.

**Tests.** gateway `so_is_one_that_claims_once_the_buyer_has_been_restarted` now gives the buyer a folder and a second life, and keeps its assertions.
`a_server_is_held_to_the_tokens_that_were_streamed_before_its_buyer_was_killed` kills it in mid-stream. Both fail without the fix.

**Cost.** A stream's tokens each come one flush later, and the first two. A gateway with a hung disk streams nothing. The folder holds output that is not yet public, in files that only their owner can read.

**Limits.** The gateway must come back with its cache, at the same `--listen`, within the challenge window. A disk that fails leaves the tokens in memory only, with a warning.

## An independent review

**A hung disk let a server escape its own tokens,** which it could not before there were files. The purchase waited for a flush and never looked at the claim, so a server that had streamed a lie was paid.
The buyer now looks out for the claim while a flush lasts. `a_server_is_held_to_its_streamed_tokens_while_the_buyers_disk_hangs` failed without that. The stream still waits for the disk.

The rest held. A file that was cut at every length, or had any one byte flipped, overturned no honest claim (`a_damaged_file_overturns_no_honest_claim`). A stream went on with its folder gone.
By reading, a full disk takes the same path, a damaged expiry can make the gateway throw a file away too soon, and files that nobody can use go after 90 days.
`so_is_one_that_claims_once_the_buyer_has_been_restarted` keeps every assertion that it had.
