# A model check of bonds and payouts

Current.

**The problem.** Bonds now wait for verdicts, pass to heirs, and may be a seat's. The tree's model check has no money, and the rules' reference has no volunteers. So those rules had only examples and random play.

| Option | Verdict |
|---|---|
| Add a ledger to the tree's model | It would check a second copy of the rules. Not built |
| **Search the rules themselves,** on the toy model | Chosen. A state is the judge's rows, and a copy of those is a fork |

One answer has a server, two challengers, two volunteers, and a seat with no other stake. Each may enter, move, play another to the end, or time out. The seat may also leave, be barred, or pass a forced audit.
Eight scenes vary whether the answer is right, whether each pair agrees, and whether the server is out already. From every state all fall silent, and the ledger must then show this:

- Credits are conserved, and nothing stays locked.
- A party that has lost no game has paid nothing, and one that has won none has earned nothing.
- One that only timed out, on the side that won, has its bond back. Every other lost bond, and a fallen answer's collateral, burns its half.
- A seat loses one bond at most, and loses that with any game.
- The buyer pays only for an answer that stands.

**Results.** The test takes three deeds, which gives 3,083 states in 2 s. With `PAYOUT_MODEL_DEPTH=6` it passed on 486,200 states, in 28 minutes on a busy machine. That was before seats could report calls alone, which it does not do.
It failed on a volunteer's bond until [that rule](../bugs/bug-W25-away-past-the-allowance.md#a-volunteers-bond) was built, and found nothing else.

**Two mistakes in the model.** It first forbade any gain on the losing side, but a volunteer keeps what it won in one contest if the answer falls in the next.
And its ticks were so long that the call for volunteers came with the deadline, so no server timed out beside a seat. The test requires that six kinds of payout are met, which showed that.
