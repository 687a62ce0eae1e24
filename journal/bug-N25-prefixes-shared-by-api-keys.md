# N25: API keys of one user shared cached prefixes

**Found** when [prefixes](prefixes.md) were designed. A later review of the code saw that `cache_salt` was accepted and ignored. No timing was measured.

**Cause.** A server cached prefixes for each user, and knew nothing of API keys.

**Fix.** An order goes with a salt, which the gateway derives from the user's secret, the key's name and the request's `cache_salt`. The server caches for each user and salt. To refuse `cache_salt` would have left the default leaking.

**Cost.** `SellRequest` has a new field, by which a server can tell a user's API keys apart. They no longer share a system prompt's prefix, and a replay no longer starts from its sale's.

**Still open.** Replays are cached for each user, since the salt is in no claim. So the time that an ordered audit takes may still confirm a guess. What a step proof reveals is unchanged.

**Tests.** `a_sale_keeps_its_prompt_only_for_its_own_buyer` and `only_requests_with_one_api_key_and_cache_salt_share_prefixes`.
