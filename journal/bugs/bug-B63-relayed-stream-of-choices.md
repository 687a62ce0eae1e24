# B63: OpenAI's Node SDK could not read a relayed stream of several choices

**Found by** an independent test of clients.

**How it showed.** With `n` above 1, `ChatCompletionStream.fromReadableStream` failed, though all the choices were paid for.

**Cause.** Each chunk had its own choice's id, since each choice is an answer. That helper takes a change of id for the end of a completion.

**Fix.** A stream now has the shape of a whole response. Every chunk has the first choice's id. Each choice has its own `id`, and at its end its `provider`, `receipt` and `audit`. Only the first choice's last chunk also has those at its top, so no receipt stands beside another answer's id.

**Rejected.** A field by which a request chooses. OpenAI's rule is one id a stream, and its own SDK would have stayed broken by default.

**Cost.** A program that read later choices' ids or receipts from the top of a chunk must read them from its choice. The gateway parses each chunk of such a stream once more.

**Test.** `all_chunks_of_a_stream_with_several_choices_have_one_id`, which was expected to fail before.
