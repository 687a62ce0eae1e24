# B72: a server could stop short of any stop string, and be paid

**Found by** reasoning, in the design of [the permit to end early](bug-B8-stall-at-a-stop-string.md), which caused it.

**How it showed.** A dishonest server claimed only the start of an answer whose order had stop strings. The user got a 502, and had paid for the prompt and those tokens.
On a keyed call the server could also escape its rating, by saying that the order had joined an earlier sale.

**Cause.** The permit held for every length, since the judge knows no text.

**Fix.** The order brings what the judge needs to know. Its *stop rule* has the strings, and a table of each token's spelling, abridged to the characters that a string could cover.
Most tokens come to one filler character, and are not listed. The table is a Merkle tree of pages of 256 tokens, and the user signs a salted hash of it all.
A claim's payload shows the pages that its output touches, and every replica runs the search. So a claim that ends early or [late](bug-N6-stop-strings-a-server-misses.md) is refused,
with no game and nothing made public. The server has then simply failed, and the purchase goes to the next one.

That removed the 502 `cut_short`, the buyer's guess at who had cut an answer, the second signature on such orders, and the server's tokenizer. Buyer, server and judge share one search.

| Option, reasoned | Why not |
|---|---|
| The buyer may void such a claim | It could void any, and have its tokens free |
| The permit lists the tokens that can complete a string | A server can still stop at any of those, such as every colon |
| Prove only the last tokens' spellings | It stops an early end, and not a late one |
| A fraud proof from the buyer | It publishes the strings and tokens, needs the buyer to be up, and a long string does not fit 4 KiB |
| Prove every token against the whole vocabulary's root | About 20 KB for a typical answer, and over a payload's limit at some 10,000 distinct tokens |
| Put the whole table in the payload | A two-token claim could cost its server and the judge 500 KB |
| Put the rule in the answer's id | Every retry across an upgrade, or a change to the abridging, would look for the wrong id |

**Wrong guesses.**
- My first pages listed tokens by spelling, and a replica indexed each page that it touched. With 512 pages that failed the rules' test of allocation, and a step ran 5.85 times the instructions that it had paid for.
  Pages are now sorted, and are searched in place.
- I first left the search unbounded. A server that buys from itself could then spell each token in 4 KiB, and keep a replica busy for minutes. A search now has 32 comparisons a token.
- I dropped the old field for stop strings from the wire. An independent test then had a gateway of `630d404a` pay 8,000 tokens for 3. A server now refuses such an order: wire `an_order_with_an_earlier_releases_stop_strings_is_refused`.

**Cost.**
- The wire and the rules change. An order with no stop strings keeps its encoding, and no stored row or payload needs converting.
- An order with stop strings carries its table, its payload the pages that it needs, and its answer's row 33 more bytes. A gateway reads the vocabulary once for each new set of strings.
  On `smollm2` a rule has 5 KB for `\n` or `\nObservation:`, 71 KB for four short words and 98 KB for four common letters. It took 4 to 32 ms to compile. No larger vocabulary was measured.
- A rule has [limits](../../docs/reference/protocol.md#ending-early). Past them the buyer ends the run by a permit, as at a hang-up.

**Tests.** gateway `a_server_that_ends_before_or_after_the_stop_string_is_unpaid_and_the_next_one_serves` replaces two tests that were expected to fail. The rules' `early_ends` try every length, with and without a permit,
and with forged headers. protocol `a_rule_stops_where_the_whole_text_does_and_so_does_its_pruned_copy` holds the abridging against the whole text. The simulator's `shortened` now forbids a bill past a stop string for the cheater too.
