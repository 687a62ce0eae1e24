# N30: a few templates and characters differ from `transformers` (open)

**Found** by holding [the tokenizers](tokenizers.md) against their owners' programs.

**How it showed.** Seven templates differed with tools. Six print a fraction such as `1e-07` without `tojson`, and got `0.0000001`. Python escapes the seventh's descriptions as HTML.

**Cause.** `minijinja` prints numbers as Rust does, and has no strings that escape what is added to them.

**Fixed: the six.** A number reaches the prompt by several ways, such as `string`, `~` and a printed list, so a formatter would miss some. A fraction with an exponent is given to the template as an object that prints itself as Python would, and passes the tests for numbers. A template cannot compute with such a one. A retry across the upgrade still knows the earlier spelling.
`real_templates_render_and_refuse_as_they_do_in_transformers` no longer excuses them, and `a_template_prints_a_fraction_as_python_does_and_not_as_earlier_releases_did` has each way.

**Open.** Functionary 3.1's template adds a description to a `safe` string, and `minijinja` has no hook for `+`. `what_is_added_to_a_safe_string_is_escaped_as_in_python` is expected to fail. Qwen's tokenizer was recorded to differ on 104 code points, which was not measured again.
