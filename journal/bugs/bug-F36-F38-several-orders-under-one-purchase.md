# F36, F37, F38 and G4: orders that a key did not pay for, or should not have made

**Found by** independent tests of `36a35853`.

| Id | How it showed | Cause | Test |
|---|---|---|---|
| F36 | A customer streamed 8,000 tokens, and bought one token from another server under the same `Idempotency-Key`. It read 18,000 characters for 4 credits, and both servers then refused its payer | Only requests with several choices looked for a rival | `another_request_under_a_key_orders_nothing_before_or_after_the_firsts_claim` |
| F37 | A marked retry of a seeded stream went to the other server, and was closed after a few tokens. That short claim came first | Each try chose its own server, and permitted an end at its own stream | `like_requests_at_any_gateway_follow_the_first_to_its_server`, `a_closed_retry_permits_no_end_before_the_tokens`, `a_closing_order_is_for_all_the_tokens` |
| F38 | One keyed request with `audit` and one without got the same answer, and the key was not charged for the audit | The second joined the first's sale, and noted its receipt by its own terms | `a_key_is_charged_for_an_audit_though`, `orders_that_stand_together_agree_on_their_audit` |
| G4 | A key that was revoked at one gateway had ten more orders signed at another | An order checked only its own process's copy of the key | `a_waiting_request_orders_nothing_once_its_key_is_revoked_at_another_gateway` |

**Fix.** One transaction, `books/orders.rs`, now decides every order. [one-purchase-many-requests](../decisions/one-purchase-many-requests.md) has its rules, the options and the cost. The scripts of F36, F37, F38 and G4 pass. F36's rests on a race, and its test does not: the server holds the first order until the second request has ended.

**Other pairs,** found by reading, and closed by the same rules:

- Like keyed requests at two servers, of which one ran unpaid.
- The same five stop strings in two orders.
- A request whose default limit fell to a short share, beside a longer stream. When it joined that sale it also took the longer run for unsound, rated the server as failed, and ordered the short answer elsewhere. A joined order now follows the run to its end.
- One body on both sides of midnight, which has two ids.

**The simulator's `customers`** races two to five requests under each of several nonces, at the real server and judge, through the real buyer and that transaction. They differ in servers, prompt, limit, share and stop strings, and hang up at drawn moments. It requires that the claim covers every token that was sent, that the limit holds, that no purchase is run twice, and that the payer's other purchases are served. It has no HTTP, no audits and no keyless rows: the real gateway draws its own random numbers and blocks on threads, so a seed would not replay it.

The new tests pass with these fixes. They were not run without them.
