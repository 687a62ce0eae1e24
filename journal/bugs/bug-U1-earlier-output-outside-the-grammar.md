# U1: a retry across an upgrade is refused if the new grammar lacks its output

**Found** by [an upgrade under load](../decisions/upgrade-from-the-oldest.md#u1-still-open). The retry pays once, and gets a 422 that names its answer, which `tollgate answer --key` reads.

**Cause.** The old output, such as `-0`, is held against the new automaton, which is narrower than the schema.

**Fix.** A keyed retry whose answer is from a release with no salts is compiled under `Grammar::Earlier`, which has `-0`. That automaton decides whether the answer is this request's, and its `finish_reason`. Nothing is ever ordered under it.

**Rejected.** A validator of JSON Schema cannot judge an answer that ended in `length`, or a tool's call inside text.

**Cost.** Such a retry compiles its schema twice.

**Limits.** `-0` is the only dropped spelling that is known. A retry with no key, an audit or several choices may have more to order, and keeps the current grammar.

**Test.** `a_retry_gets_an_earlier_answer_that_its_schema_allows_and_its_automaton_does_not`. It now goes through the API, and also requires a 422 under another schema.
