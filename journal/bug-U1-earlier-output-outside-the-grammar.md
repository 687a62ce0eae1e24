# U1: a retry across an upgrade is refused if the new grammar lacks its output (open)

**Found** by [an upgrade under load](upgrade-from-the-oldest.md#u1-still-open). The retry pays once, and gets a 422 that names its answer, which `tollgate answer --key` reads.

**Cause.** The old output, such as `-0`, is held against the new automaton, which is narrower than the schema.

**Not tried.** A validator of JSON Schema could judge it instead.

**Test,** expected to fail: `a_retry_gets_an_earlier_answer_that_its_schema_allows_and_its_automaton_does_not`.
