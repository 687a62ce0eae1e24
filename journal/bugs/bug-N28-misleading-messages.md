# N28: three messages misled

**Found by** [an attack on buying and selling](../runs/attack-on-buying-and-selling.md) and [a review](../runs/last-review.md).

| It said | Cause | Now |
|---|---|---|
| `"num_hidden_layers": 2.0` is out of range, and its file damaged | One error served every bad count | It asks for a whole number |
| `order_too_large` ended with advice on retrying | That was added to every decline | It is left out |
| An unknown model listed no endings | The list predated them | It names `+q4` and `+rows` |

**Cost.** None.

**Tests.** `a_count_that_is_no_whole_number_is_called_so`, which failed before, and one more assertion in the test of `order_too_large`. An older test expected the first message, and now expects the new one.
