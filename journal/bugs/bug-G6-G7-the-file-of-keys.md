# G6, G7: a user that is added later, and a faulty file of API keys

**Found by** an independent test of `36a35853`.

**G6.** A payer was added to `api-keys.json` after two gateways had started. One gateway's host was lost in mid-stream, and the server claimed other tokens. The other gateway left the signed tokens in the shared books alone, so the lie became final. The task that examines them had been given the users once, at the start. It now asks for them in each round in which it has anything to examine. The test is `signed_tokens_are_examined_for_a_user_that_was_added_after_the_buyer_started`.

**G7.** While the file was cut short, a customer's key got a 401, which no SDK retries, and not the 503. `note_customer` took "its manager is suspended" for "it has no manager". It now passes that denial on. The test is `a_customer_is_told_to_try_again_while_the_file_is_faulty`.

Both tests use the changed signatures, so neither could be run on the old code. The two scripts failed on `36a35853`. Neither fix costs anything that was measured.
