# N30: a few templates and characters differ from `transformers` (partly open)

**Found** by holding [the tokenizers](../decisions/tokenizers.md) against their owners' programs.

**How it shows.** `real_templates_render_and_refuse_as_they_do_in_transformers` found exactly seven templates that differ with tools. Six print a fraction such as `1e-07` without `tojson`, and get another spelling. Python escapes the seventh's descriptions as HTML. Qwen's tokenizer was recorded to differ on 104 code points, which was not measured again.

**Cause.** `minijinja` prints numbers as Rust does, and has no strings that escape what is added to them.

**A fix that was undone.** A fraction with an exponent was given to the template as an object that prints itself as Python would. All six then agreed. But an independent test showed that `0.00005 < 1` became false, and that a product failed, which is worse than a spelling.

**The fix that stayed.** A fraction is respelt only as it is printed, by the formatter and the filter `string`, also inside lists and objects. All six agree, and a template can still compute. The prompt of such a chat has changed, and a retry across the upgrade is rendered the old way to find its answer.

**What is left.** `minijinja` has no hook for `~` or `+`. So a fraction that `~` joins to a text keeps Rust's spelling, which no template in the collection shows, and Functionary 3.1's descriptions are not escaped. That would take a fork of the library, to copy what looks like an accident of that template.

**Tests.** `a_template_prints_a_fraction_as_python_does_and_not_as_earlier_releases_did` failed before, and the comparison of real templates has lost its six exceptions. `what_is_added_to_a_safe_string_is_escaped_as_in_python` is expected to fail.
