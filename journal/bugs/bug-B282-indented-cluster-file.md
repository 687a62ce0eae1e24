# B282: an indented cluster file was accepted, and the judge was blamed

**Found by** an independent test of the operator's tools.

**How it showed.** A `cluster.toml` whose lines were indented, as by a paste from mail, is valid TOML. A command then waited, and said that the judge does not answer. A replica with such a file, or such a key file, ended with "no items found".

**Cause.** An indented certificate is no PEM, and nothing required the file to hold one. It passed for the file of an earlier release, so its `[genesis]` was not checked either.

**Fix.** Both files are refused as they are read, by path and field, with what to do. To strip the indent was rejected, since other damage to a certificate needs the refusal anyway.

**Cost.** None.

**Test.** wire `a_file_that_was_pasted_with_an_indent_is_refused_by_name`, which failed before.
