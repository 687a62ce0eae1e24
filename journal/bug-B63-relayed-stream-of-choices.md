# B63: OpenAI's Node SDK cannot read a relayed stream of several choices (open)

**Found by** an independent test of clients.

**How it shows.** With `n` above 1, `ChatCompletionStream.fromReadableStream` fails, though all the choices are paid for.

**Cause.** Each chunk has its own choice's id, since each choice is an answer. That helper takes a change of id for the end of a completion.

**Why it is open.** No fix was built. The only one is to give all chunks one id, and move each answer's into its choice. But the manual says that a chunk has its choice's id. A program that follows it would then, with no error, file every choice's text and receipt under the first answer. It needs a field by which a request chooses, or a break that is announced. Until then a relay can give all chunks the first one's id.

**Test.** `all_chunks_of_a_stream_with_several_choices_have_one_id` is expected to fail.
