# X45: an idle server refused long or steered orders for good

[The outside check](../runs/seventeenth-check.md) left six steered orders waiting at idle servers. Reading every way in which a server declines found these.

| Why an order never fitted | Now |
|---|---|
| The speed came down only if a plain answer of one token fell short | With nothing pending, it always comes down |
| It never came below the opening speed, nor under a run that had begun and had to grow | An empty server halves it until the order's *longest* answer has no shortfall, before the run begins |
| The margin of 1.5 gave a machine that measured one floor a shortfall of half the move at the floor speed, which cannot be lowered | A move's need is at most its work at the floor speed |
| A refusal for a shortfall led to no new measurement, so one starved trial at the start stood for good | Every refusal for speed does |
| Orders that came together asked for the speed of all of them, and all were turned away | With nothing pending they queue, and ask one at a time |
| One answer was beyond the whole cap or the whole stake. It was told to try again, and each try raised the speed and shut others out for a second | `Decline::TooLarge`, on a fresh reading of the account. A gateway gives a 422 if every server that it tried says so |
| With a context under 520, the largest steering was more than a user's whole trust | The trust holds one largest order |

## Why an honest server is still never late

[The argument](../decisions/declared-speed.md#why-an-honest-party-is-never-late) assumes that each thread has the floor speed. [Shortfalls](../decisions/speed-of-long-batches.md) add one invariant:
at the speed that the judge has, those of all pending answers and open sales fit the slack.

1. A sale is granted, and the speed raised, under the same checks as before. Only the choice of speed has changed.
2. A lower speed lengthens every later deadline, and so lowers every shortfall. It also lowers the cap and raises the collateral.
   So it is declared only with no sale open and no obligation, and while it is on its way an order must pass at both speeds.
3. A move of work *w* takes one thread at most *w*, by the assumption, and so adds at most *w* to a backlog. At a speed of *v* the deadline gives it *w* / *v*.
   Its shortfall is therefore at most *w* - *w* / *v*, whatever the trials say.

The cost of step 3 is that a machine whose threads together measure less than 1.5 floors has a smaller margin than that. One that is below the floor breaks the assumption, and the periodic trial stops its sales.

Not taken: a deadline gives the largest move its whole time at the floor speed, so the largest answer might be exempt. But challengers who scatter make a server owe several moves on one answer.

## What is left

- The judge lowers no speed while an answer is pending. A server whose speed has risen, and that goes on selling, keeps out an order whose own shortfall is more than the slack. It takes it a window after its last sale.
- `TooLarge` rests on the last measurement, and the next may be better.
- An order with no stated limit is refused only when its output reaches what the server can back.

Reading also showed three older gaps in the invariant. None was reproduced or changed, and each would spend the margin and then the allowance:
a restarted server counts its pending answers as plain ones of one token, though steered ones may fall shorter; a sale's shortfall is taken at its first and last token, and could peak between;
and shortfalls count one move for each answer, though challengers can scatter.

## A wrong guess

X45 was blamed for five stuck purchases in `real-market`. That workload has a horizon of two weeks, so no server raised its speed. Of the causes above only a starved first trial can apply, and that was not shown.
