# B37: a long integer in a call was rounded

**Found by** an independent test of the gateway.

**How it showed.** The model wrote `89885032120040048555`, and `/v1/messages` gave `8.988503212004005e+19`. On every route, a call that was sent back reached the model rounded.

**Cause.** The text passed through `serde_json::Value`, which reads an integer beyond 64 bits as a float.

**Fix.** A whole message now carries the arguments as the model wrote them. In a request, such an integer becomes a marked string before it is parsed, and the template is given its digits. That covers calls, tools and the template's settings.

**Rejected.** `serde_json`'s `arbitrary_precision`. It would change how every crate of the workspace reads numbers.

**Cost.** A body with such an integer is parsed twice. Its prompt changed; see [B43](bug-B43-prompts-unlike-the-templates.md) for retries.

A schema's bound beyond 64 bits was read as the nearest float too, so under `maximum: 89885032120040046591` an output could be larger. Such a bound is now [rounded inwards](bug-B163-large-bound-taken-as-exclusive.md). The first test of that passed without the fix, since its bound happened to round inwards. A constant of that size was refused already. A fraction reaches the template as a float, as in `transformers`.

**Tests.** `a_whole_message_of_anthropics_keeps_the_digits_of_its_calls` and `every_api_gives_the_template_earlier_reasoning_and_all_the_digits_of_a_call`. Both failed before.
