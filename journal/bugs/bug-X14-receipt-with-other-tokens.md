# X14: a saved receipt passed with other tokens

Fixed.

**How it showed.** `tollgate verify` accepted a saved response whose `receipt.tokens` had been replaced, and said that two replicas had signed it.

**Found by** a tester of the clients, on real processes.

**The cause.** The check did not read that field, though the judge signs the output's length and root.

**The fix.** Tokens that the file states must have that length and root.

**Test.** story `a_saved_receipt_needs_the_signatures_of_two_replicas` now tries four other lists of tokens.

**What it cost.** Nothing. The text, the server's name and the rest of a saved response are still unchecked, since nobody signs them.

**A tester's attack.** Seven alterations of the tokens were refused, and every real receipt passed.
