# W48: `verify --challenge` quit during a stall of the judge

**Fixed.**

**Found by** a tester of the clients.

**How it showed.** Three replicas were paused, and log time stood still. The command ended by itself, its game timed out once they went on, and the lie became final.
That took a stall of 15 s as the challenge was sent, or one longer than the allowance at any time.

**Cause.** It gave up by the wall clock. An allowance is in log time.

**Fix.** Once a game may be open it waits for as long as it takes. After 15 s it says so, and what to do if it is stopped.

**Tests.** tollgate `a_challenger_plays_on_after_any_stall_of_the_judge` fails without the fix. `a_challenger_who_loses_the_judge` expected the command to end by itself. It now kills the command once that has given its advice, and checks the rest as before.

**Cost.** If the judge is gone for good, the command waits until it is stopped.

A second tester ran both of the first one's scripts again, and the lie fell in each.
