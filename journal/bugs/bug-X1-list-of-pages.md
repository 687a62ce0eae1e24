# X1: a check passes 1 ms among very many challengers

Fixed.

**Found by** the first survey's review of the rules.

## How it showed

By the work meter, a check passed 1 ms with 54,140 challengers who scatter on one answer, or 12,024 at arity 2. No verdict changed.

## Cause

A dispute's own row listed all its pages. Each check paid for that whole list, and a split or a search for a deadline paid for it again.

## Fix

A list of more than 256 pages is cut into *chapters* (`paging::roll`). A chapter is a row, with a bound on the deadlines in it, and is missed and loaded as a page is.
The dispute's row lists only the chapters. A list of up to 256 pages is written byte for byte as before.

To refuse challengers past some number would have let accomplices shut a watcher out.

## Tests

Both tests in rules' `scatterers.rs` failed without the fix. They have 100,000 challengers at arity 32, and 30,000 at arity 2. They now go on through a restart, until every game has timed out and been undone.

`chapters_behave_as_a_tree_and_cost_the_same_whatever_is_in_memory` holds a roll with small chapters against a map. A copy that is saved and forgotten at random must have the same costs, bounds and rows as one that stays in memory.

## Cost

A new format of the rules. In a dispute with chapters, each page that a check reads may bring its chapter's row too.

The list of chapters still grows, at least 128 times more slowly. So the limit moves to about 1,500,000 challengers on one answer at arity 2 (calculated), where the brief has 30,000 accounts.

## An independent review

The rules were built with two or three items to a page and as many pages to a chapter. `bedlam` then passed on 1,100 fresh seeds, with over 400,000 splits of chapters, and its two judges ended with the same pages.
On 500 of the seeds every act's and tick's cost was compared too. Of 88 other tests, six failed, on their limits for rows, memory and portions, which count on the real sizes. The hostile crowd passed without its limit on rows.
The changed tests of `roll` assert what they did.
