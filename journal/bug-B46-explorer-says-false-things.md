# B46: the explorer says false things (open)

**Found by** an independent test of the explorer, in a browser. No fix has been tried.

| When | What the page says or does |
|---|---|
| A completion has several choices, and a later one is overturned | Its id shows as final and unchallenged, with no sign that it covers only the first choice |
| The playground is reloaded in mid-stream | The purchase vanishes, and is charged |
| Three replicas are paused | All five are called silent, for about one second in five |
| A server streams other tokens than it claims | "The server's output" is the claimed text, and not what the buyer got |
| A settled answer is published while its page is open | Its text is still called private |
| A key is pasted with curly quotes | The gateway is called unreachable |
| A list is paged past its end | "Nobody has bought an answer yet" |
| Answers have had no audit | The list "Unaudited" is empty, since it holds only audits that lapsed |
| The chart's span changes | So does "Answers a second", which names no period |

**Test,** expected to fail: `the_list_of_unaudited_answers_has_those_that_nobody_audited`. The other rows have none.
