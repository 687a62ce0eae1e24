# B5: retries crossed API keys

**Found** by an independent test of the gateway. One key got another's answer, and the other was billed twice. A key with a limit of 0 could confirm a prompt for nothing.

**Cause.** Nonces and fingerprints covered the user, and not the API key.

**Fix.** Both cover the key's name. A retry still takes an earlier release's purchase, unless the log gives it to another key. Keeping the old nonce for whichever key came first was rejected: a second gateway cannot know who that was.

A keyed retry can still pay twice if its earlier order is in none of this gateway's logs, and is claimed only after the retry has asked the judge.

**Cost.** A new keyed request asks two replicas about the earlier nonce. A request with no key that may be a retry lists its peers' folders once more. A retry under a key of another name is a new purchase.

**Test.** `two_api_keys_that_use_one_idempotency_key_make_two_purchases`, `no_api_key_can_retry_the_call_of_another` and `a_keyed_purchase_of_an_earlier_release_is_paid_for_once_and_goes_to_one_key`.
