# B16: a commented key bought, and one accent suspended all

**Found** by an independent test of the gateway. A key in `/* */` got a 200. A name in Windows-1252 gave every key a 503.

**Cause.** The search for surviving keys knew only comments that begin a line, and searched an empty text if decoding failed.

**Fix.** It skips comments anywhere outside a string, in a lossy decoding. Changes are told by the file's bytes, so a key that is deleted from such a file stops too.

**Cost.** None.

**Test.** `a_mistake_in_the_file_keeps_no_deleted_key_working_and_costs_no_other` and `another_encoding_costs_no_key_that_is_still_in_the_file`.
