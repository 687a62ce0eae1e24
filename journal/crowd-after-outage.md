# Two violations by a crowd, after a long outage of the judge

Both are open. The simulator's kind `crowd` found them while tokens were being moved out of the log, and neither gave a wrong verdict.
CI's seeds pass again, but only because later commits changed what each seed draws. Nothing was fixed, and no check was changed.

| | Seen | What happens | Likely cause, not confirmed |
|---|---|---|---|
| X43 | Seed 14 at `9f5ea4e4`, and in none of 250 later runs | After three replicas had been paused for 30 s, a watcher stays without a connection for 2,809 ms of log time. The limit is 2,800 | The clock waits only for parties that have knocked, and this one's calls were still hanging at paused replicas |
| X44 | Seed 4 just before `cb5d0765`, and in one of those 250 | Log time stands for 56 s after the last election, and the check excuses 51 | The crowd's bonded keys leave while the replicas that heard them are restarting. So they count as cut off, and the clock spends its budget for an outage |

X44 may be the check's fault, since that counts silent machines where the judge counts keys. A replica that was down cannot know that a party hung up.

## Found on the way

A test of altered tool calls failed about one time in twelve (calculated). The judge refused one of the cheater's lies, so the purchase stayed open. Every later equal request was then its retry, with the same id and the same lie.
A slow cheater and an empty stake were the first guesses, and 369 tries showed neither. Making the answer one character long, so that the lie often hits the stop token, showed it.
