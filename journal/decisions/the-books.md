# The gateway's books

Current for the three rules. The files are replaced by [one-store](one-store.md).

The three rules stand. [One store](one-store.md) has replaced the files and their default place.

Independent tests found the judge's ledger exact, and the gateway's wrong in many ways: B1 to B4, B10, B14 and K1. The log of purchases was written in the background, and each failure only warned.

Three rules replace that. No order is signed until a flushed row has its id, key and reservation. Only the judge's state closes or corrects the row. Spending is the sum of the rows, which triggers keep and each start checks.

The options below were weighed by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| The default directory | systemd's, or [a cache that was named](../bugs/bug-B73-to-B82-after-the-books.md), or else XDG's state directory | A required `--data` stops old command lines. The API keys file is often on a read-only mount |
| Under `up` | `DIR/books` | The node's `data` may be emptied, and nothing can rebuild the books |
| Several gateways in one directory | One database, so one limit | A file for each needs a name that outlasts an address, and an overlapping restart must share anyway |
| Which earlier files to take | All of the market's, with each answer once | Only its own address's, which `up --port 0` does not know. Gateways that shared a cache and now have two directories do each count both's earlier spending |
| Those files afterwards | Left, with a note of how much was taken | Moving them breaks an upgrade that is undone |
| Refunds during a gap | Read each unclosed row again, at 200 a second. A row closes a retention after it is seen settled, until the epoch changes | A list of refunds at the judge is a new index in the rules, and shows no restore |
| Two reads that cross | Write only if the row is as it was before the read | Flags that only turn on, which was B10 |
| Calls and unfinished purchases | Still in the cache, where peers find them | Hosts may share a cache, and SQLite's write-ahead log cannot be shared so. The books [later got a copy](../runs/loosened-checks-books.md) of the unfinished purchases |
