# X2: a chat with no `max_tokens` always got 503 on `up --model gemma3`

**Cause.** Such a chat is ordered for the whole context, and its server sets aside the load of that longest answer: 1,989 s for gemma3. The horizon of `tollgate up` was 120 s.

**Found by** the first survey's review of the buyer's path.

**Fix.** By default `up` takes a horizon that holds four whole contexts at the floor speed, if that is longer. A cap on the default length would have broken what the API promises.

**Test.** tollgate `the_slowest_server_has_room_for_a_chat_with_no_length_limit`.

**Cost.** A local market on a real model bounds a cheater's stalling less tightly. A cluster that was made before keeps its horizon, and `--horizon` still sets any other.

## An independent review

On two cores, `up --model gemma3` answered a chat with no `max_tokens`, and its server stayed ready.
