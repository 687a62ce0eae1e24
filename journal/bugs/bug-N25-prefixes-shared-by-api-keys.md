# N25: API keys of one user shared cached prefixes

**Found** when [prefixes](../decisions/prefixes.md) were designed. A later review of the code saw that `cache_salt` was accepted and ignored. No timing was measured.

**Cause.** A server cached prefixes for each user, and knew nothing of API keys.

**Fix.** An order goes with a salt, which the gateway derives from the user's secret, the key's name and the request's `cache_salt`. The server caches for each user and salt. To refuse `cache_salt` would have left the default leaking.

**Cost.** `SellRequest` has a new field, by which a server can tell a user's API keys apart. They no longer share a system prompt's prefix, and a replay no longer starts from its sale's.

**Replays** were still cached for each user, since that salt is in no claim, so an ordered audit's timing could confirm a guess. A replay now shares a prefix only with replays of the same purchase.
A watcher therefore reads each turn of a chat whole, which prices and deadlines have always allowed for. That was not timed. The test is `a_replay_reuses_no_prompt_of_another_purchase_which_may_be_another_api_keys`.

| Rejected, by reasoning | Why |
|---|---|
| No prefixes for ordered audits alone | A small audit that queues behind an unaudited guess times that guess |
| A tag of the API key in the task's salt | It would change the id of every purchase across the upgrade, and link a key's published answers |

**Fixed later.** A step proof or a contradiction showed anyone some tokens, and a false challenger could steer its game to the step that reads the prompt. Both are now [sealed](../decisions/sealed-evidence.md), and player `no_step_proof_shows_a_private_prompt` passes.

**Tests.** `a_sale_keeps_its_prompt_only_for_its_own_buyer` and `only_requests_with_one_api_key_and_cache_salt_share_prefixes`.
