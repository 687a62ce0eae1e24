# N30: a few templates and characters differ from `transformers` (open)

**Found** by holding [the tokenizers](tokenizers.md) against their owners' programs.

**How it shows.** `real_templates_render_and_refuse_as_they_do_in_transformers` still finds exactly seven templates that differ with tools. Six print a fraction such as `1e-07` without `tojson`, and get another spelling. Python escapes the seventh's descriptions as HTML. Qwen's tokenizer was recorded to differ on 104 code points, which was not measured again.

**Cause.** `minijinja` prints numbers as Rust does, and has no strings that escape what is added to them.

**Why it is open.** A number reaches the prompt by several ways, such as `string`, `~` and a printed list, and each would need Python's spelling. The values are the same.

**A fix that was undone.** A fraction with an exponent was given to the template as an object that prints itself as Python would. All six then agreed. But an independent test showed that `0.00005 < 1` became false, and that a product failed, which is worse than a spelling. A formatter with a filter for `string` would keep them numbers, and has not been tried.

**Test.** `a_template_prints_a_fraction_as_python_does` and `what_is_added_to_a_safe_string_is_escaped_as_in_python` are expected to fail.
