# W38: a stop string with a control token and other text was ignored

Fixed.

**How it showed.** With `"stop": "<|im_end|>\n"` and `ignore_eos`, a buyer on `smollm2` got the further turns that it had asked to have cut off, and `finish_reason: length`.

**Found by** a tester of the clients, on real processes.

**The cause.** A stop string of several tokens is looked for in the decoded text, in which a control token is nothing.

**The fix** (`openai::stop`). A stop string that names a control token is looked for with those spelt out. The others are looked for as before.

**Test.** gateway `a_stop_string_may_mix_control_tokens_and_text`.

**What it cost.** A request encodes each stop string once more. As with any stop string of several tokens, the run goes on unseen, and is paid for.

**A tester broke the first fix.** It ran the two searches one after the other, so a plain stop string was missed where it overlapped one with a control token: `["\n\n", "\n<|im_start|>user"]` left a line's end in the text.
They now run side by side, a character at a time. `so_it_does_among_control_tokens` holds them to a plain definition. Of that tester's 172 random lists on `smollm2`, no other kind differed.
