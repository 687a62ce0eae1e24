# C10: a model file aborted any role that opened it

**How it showed.** A chat template of 52 bytes overflowed the stack in any role that imported its file, and one that waited for a word killed a gateway. Another compared two lists for ever.
Four control tokens of 1 MB each took over 4 GiB.

**Found by** the first survey's review of the guides and model files, with hostile files.

**Cause.** Templates were compiled and run in the role's own process. Their fuel counts steps, and bounds nothing inside one. The search for control tokens was free to build a full table.

**Fix.** A template from a file is compiled and run only in a child process, one for each chat, with limits on memory and on processor time. Its death is a one-line error.
The built-in models are known by their hashes, and their templates still run in place. Control tokens use the compact automaton, and may have 1 MiB in all.

**Tests.** tollgate `a_hostile_chat_template_gets_an_error_and_ends_no_process`, and catalog `control_tokens_of_megabytes_are_refused`.

**Cost.** A chat with a model from a file starts a process. Only Linux enforces the limit on memory.

## An independent review

A gateway took 506 chats, 48 at a time, of which 106 overflowed the template's stack or memory. The rest were answered, and it was left with no child, no more descriptors and a peak of 54 MB.
It still served chats after its binary had been replaced.

With no descriptors left it answered 400 and blamed the model, so no client would have retried. A process that cannot be started, or is stopped along with its role, now gives 503.
`a_template_is_not_blamed_for_a_process_that_does_not_start_or_is_stopped` failed without that.
