# N11: an answer that ended in `length` lost its last characters

**Found** when tools were built; see [tools-and-apis](../decisions/tools-and-apis.md).

**How it showed.** With tools in the request, `1 <` came back as `1 `.

**Cause.** The parser holds back text that may begin a call. At a cut, all of that was dropped as the start of one.

**Fix.** It is dropped only if it has the format's whole first word, or if the output could not be free text.

**Cost.** A call that is cut within that word leaves those few characters as text.

**Test.** `text_that_is_cut_off_keeps_an_end_that_might_have_begun_a_call`, which failed before.
