# What the explorer said that was not so

Current.

**The problem.** A model used the explorer in a browser, on a local market with one cheater and one watcher, and paused its processes in turn. No browser test had a stopped clock or a replica that really deviated: the tests wrote a finding into the archive, or altered a reply on its way.

| It said | Cause | Now |
|---|---|---|
| All green for 180 s, while log time stood still and a new answer could not be found | The page asked only whether replicas were signing. They repeat their last head whenever a mirror reconnects | A banner with how long, and the leader's reason |
| "Round 1 watcher-0 cuts positions 0 to 52", before any move | A challenge with no reply stood in for the first round | "No move yet" |
| "If you bought it, sign in", to a buyer who had, after the retention | Every error of the gateway brought the form back | The time of expiry beforehand, and "Expired" after it |
| "A watcher runs every answer again", with no watcher | Fixed text. Even a seat may only sample | It says what a watcher can do, and warns of a model with no auditor |
| "The judge has broken its rules" and "No replica did wrong", after a restore | The banner blamed the judge for any stop | The banner says that the mirror has stopped, and the finding says why |
| "The server has cheated" and "The claim was right", after a contradiction | Both were true, of different tokens. The first was also said of an answer that fell by a timeout | "The answer has been overturned", and "claimed this output, but sent its buyer a false one" |

## How a mirror knows that the clock stands

| Option | Why not |
|---|---|
| The page compares `now` between its own reads | A page that has just been opened is green for the first seconds, and cannot say for how long |
| Compare the judge's wall clock in the log with the explorer's | Two machines' clocks, and a mirror that is catching up looks the same |
| Replicas' repeated signatures on one head | They come only every 5 to 7 s, and give no reason |
| **Heartbeats** | Chosen. A mirror already hears them. They have each replica's log time, and the leader's now names the cause of a pause |

The reason is one replica's word, and decides nothing. The page shows it only if it is a name that it knows.

## A lie that shows

The cheaters of `up` and `demo` changed one number in a run, and gave the right words in 24 of 29 tries. Two other lies were tried on SmolLM2, with eight short questions and 24 tokens each. Coarser weights changed the words in 2, and another token in the prompt in 7. So a new local market's cheaters use `input`. One that is resumed keeps its lie, since its cheater must defend what is pending.
