# B29: `verify --challenge` left credits staked, and did not say so

**Found by** an independent test that followed the manual as a newcomer. An independent test of the clients found the same with two commands at once.

**How it showed.** A buyer with 101,100 credits challenged, was cut short, and ran the command again. It won, and had 64 credits to spend. Its next request failed, and no message named `unstake`.

**Cause.** A command takes back only what it has staked itself. A second run has staked nothing, and of two that overlap, each must leave what the other may need.

**Fix.** The command ends by naming any free stake that is left, and the command that frees it.

It does not take that stake out. The judge keeps one stake for each key, and does not know what it is for. A watcher on the same key would be left unbonded, and would let lies pass.
A file that remembers the first run's stake would tell the two apart on one machine only, and the command has no directory of its own.

**Test.** `a_challenger_who_loses_the_judge_is_told_to_come_back_and_wins_though_the_window_has_closed`.
