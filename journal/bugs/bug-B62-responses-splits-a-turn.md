# B62: `/v1/responses` made two turns of its own output

**Found by** an independent test of clients.

**How it showed.** An output with text after a call, sent back as input, got a 400 from a template whose turns must alternate.

**Cause.** A call joined the assistant's text before it, but text after a call began a new message.

**Fix.** Such text joins the call's turn. It is joined after the request has been read, so that a retry can still work out [the earlier prompt](bug-B43-prompts-unlike-the-templates.md).

**Cost.** The template puts that text before the calls, as it does for the other APIs.

**Test.** `the_items_of_one_response_are_one_turn_again_though_text_follows_a_call`, which failed before.
