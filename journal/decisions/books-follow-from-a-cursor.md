# The books follow the judge from a cursor

Current. A gateway learnt of refunds from the feed, and after any gap by asking about each of its answers, at 200 a second, from the top. Rows were closed only by that review, and pruned by count whether closed or not ([F21, F22](../bugs/bug-F19-F24-F29-following-the-judge.md)).

| Option | A missed refund among 5 million answers | Closing a row |
|---|---|---|
| Keep the review's place in the books | Found within seven hours, through any restarts | Two reads of the judge, twice, for every answer |
| Close by time, with no read | Needs the first as well | Wrong for an answer that a game or an audit keeps pending |
| **The judge lists refunds, and says which answers are closed** | One pair of reads for each 2,048 of the market's answers since the first that is not closed | A number in one row |

Only the last was built; the others' figures follow from the rate. It adds one query, `refunds`, and changes nothing that the judge stores. The list `overturned` would not do: it leaves out challengers' refunds, and answers past their retention, and watchers rely on both.

The feed and the list only mark rows. One worker reads the marked rows from two replicas, 50 at a time, and replies that come together share a write. Before, each batch of the feed waited for the last one's reads. A mark is a random number, so a reply from before later news does not clear it. It has its own column, since noting a receipt clears `look_at_s`, and a verdict can come first.

A lap of the list that a gap interrupts is finished before the next begins. Beginning again would starve the newest answers as the old review starved the oldest.

Only a new epoch calls for the review of every row. Its place is in the books too, and nothing is pruned meanwhile. Upgraded books make one such review, since nothing says whether theirs had been cut short.

**Cost.** The books exceed 5 million rows while an older answer can still change, since one number closes all below it. Each gateway reads one page from two replicas every minute.
