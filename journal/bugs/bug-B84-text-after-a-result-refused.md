# B84: Ministral refused a user's text after a tool's result

**Found by** an independent test of the fix for [B41](bug-B41-marks-that-are-control-tokens.md), which caused it.

**How it showed.** A result and then a message of the user's got a 400, "roles must alternate".

**Cause.** The template now laid out calls and results itself. The fallback had joined those two turns.

**Fix.** A chat that the template refuses in its own format is laid out in the fallback's, as before.

**Cost.** A refused chat with tools is rendered twice.

**Test.** `results_that_a_template_with_marked_calls_refuses_are_given_to_it_as_text`, which failed before.
