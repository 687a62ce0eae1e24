# Pinning the rules

Current.

The tests of `rules` played whole games and asked who won. A mutant that let anyone amend the terms passed them, and so did one that
never checked a challenge's reserve. Release builds also wrapped on overflow, and a new kind of act compiled with no lane and no check.

## Mutants by hand

Sixty were written by hand, in `rules` and in the parts of `protocol` that it calls. All were compiled into one test binary, behind a
variable that chooses among them, so each cost a run of five seconds and no build. Only `cargo test -p tollgate-rules --test rules` was run;
other crates' tests may catch a few more. The mutants were written after the new tests and by the same author, which flatters those tests.

**Before, 41 of the 60 survived. Now none does.** Both are measured.

| About | Mutants | Survived before | Caught before |
|---|--:|---|---|
| The operator's key | 8 | anyone amends the terms; the judge's key counts as the operator's; an amendment can be repeated; an older amendment is accepted; new terms are not checked; the last credit cannot be issued | anyone issues; anyone registers |
| Amounts | 18 | a challenge's reserve is not checked; a challenge's bond is not checked; a challenge needs no least stake; a claim's collateral is not checked; unstaking must leave a credit more; a fee omits delivery; a fee omits the steps; a fee counts the challenger's work; a fee omits its rate; a bond omits the reserve; a reserve has a round too many; collateral omits the price; collateral's cover is rounded down | the least stake is not enough; a lost bond burns the other share; a lost collateral burns the other share; a leader's fees are not repaid; a product of credits is not saturated |
| Instants | 11 | an order lives 1 ms less; a challenge is taken as the window closes; a dissection is taken 1 ms late; a pick is late at its deadline; a pick is taken 1 ms late; a draft lapses 1 ms early | an order lives 1 ms longer; finality comes 1 ms late; payment comes 1 ms late; a dissection is late at its deadline; a game is forfeited at its deadline |
| Contradictions | 6 | another order of the purchase counts; the excerpt's signature is not checked; an empty excerpt counts | anyone's excerpt counts; another answer's excerpt counts; the chunk need not open |
| Deadlines | 17 | the largest move is not counted twice; the last move counts as the largest; the largest move is never forgotten; unclocked work omits the steps; work omits delivery; work omits the steps; delivery omits a dissection's roots; delivery omits the proof; a challenger gets the server's work; work omits attention; work omits a move's fixed part; a late pick spends no allowance; work is not capped | no response window; no allowance; no unclocked work; a late dissection spends none of its answer's allowance |

They survived for three reasons.

- **Terms that were zero.** The toy model's floor had no cost for attention, for a step or for a move. In `deadlines` and `amounts` every term has a size of its own.
- **Expectations taken from the code.** Tests compared a payment with `Quote`, so a wrong quote agreed with itself. They now do the sums. Only `Settings::delivery` is still taken on trust.
- **One check hid another.** A move that is a millisecond late usually finds its game already forfeited. `instants` leaves more forfeits due than one tick can do.

## Every mutant that `cargo mutants` makes

**Of about 1,350 mutants of `rules`, 18 survive, and none of those changes a deadline, a verdict or a credit.** No survivor showed a bug.
This repeats the run, with cargo-mutants 27.1. A mutant takes 10 to 15 s, so the whole takes some hours on one job.

```sh
RUSTC_BOOTSTRAP=1 cargo mutants -p tollgate-rules -j 8 --timeout 120 -o target -C --lib -C --test=rules \
    -- -- -Zunstable-options --fail-fast --skip clock::model
```

It leaves out the model check of the clock and the `work` test, which are slow, so no mutant is counted as caught by those or by another
crate's tests. The figures are from several partial runs on a shared machine. The command has not been run whole on one commit.

| | Mutants | Do not compile | Caught | Timed out | Survived |
|---|--:|--:|--:|--:|--:|
| All but `paging`, at `dc58689`, against `--test rules` as it was | 905 | 123 | 649 | 55 | 78 |
| The same, after its timeouts and survivors were run against the new tests | 904 | 123 | 775 | 4 | 2 |
| `paging`, against the new tests | 439 | 71 | 342 | 10 | 16 |
| Lines that were changed after `dc58689`, up to `31d4e41` | 37 | 14 | 23 | 0 | 0 |

One survivor set a field that is always set again, and that line is deleted. The others showed these gaps:

- **The reference schedule.** No game checked how far a server trails it after a cut-off, or that it is cleared when nothing is owed.
- **Edges.** The millisecond in which followers are called, a game that just fills its challenger's cap, a speed that is declared again.
- **Defaults.** Every test began with the default terms, so a judge that ignored those of its genesis passed. None opened another genesis's store.
- **Figures that nobody read.** Counts of claims and outcomes, the sizes of pages, the work of a tick, the prices of checks, and the memory
  that disputes are said to take. That is now compared with what the allocator frees, and is within a tenth of it.
- **Timeouts.** A test that waits now fails if the chores never end, and 50 of the first 55 became plain failures. One more, which stirs
  an empty queue, passed all but the two slowest tests, which were left out of that run. It now has a test of its own.

The 14 that still time out are endless loops: a chore or a save that makes no progress, a row that is missed again after it is loaded,
a proof that ends no game. In each, tests that take milliseconds had not ended after 20 or 60 s.

| Survivors | | Why no test sees it |
|---|--:|---|
| `<` to `<=` in `Rules::answer` | 1 | Equivalent: nobody is both a follower and a game |
| `<` to `<=` in `Court::attend` | 1 | Equivalent: it sets an alarm to the time that it already has |
| `changes` of `()` gives 1 | 1 | Equivalent: it is only compared with itself |
| `prefetch.rs` (7), `Shelf::prefetch`, `Roll::last_resident`, `Dissections::prefetch_list` and `prefetch_newest` | 11 | Speed alone: they are hints to the processor |
| The first guess of `Page::search` | 1 | Speed alone: a guess is checked before it is used |
| `+` to `-` in `Held::weigh` and in `Shelf::weight` | 2 | Memory alone: the estimate for a dispute falls by 256 bytes, or by 512 for each run of 32 answers. It stays within the tenth |
| `+` to `*` in `Dispute::row_bytes` | 1 | The work meter alone: a check pays wrongly for its dispute's wagers, whose price is 144 ns each. No rule reads the meter |

## Assertions

A failed assertion or an overflow stops all five replicas at the same entry, and again at every restart. That is better than minting
credits, but only if no party can cause one.

| Asserted, in constant time | |
|---|---|
| Credits | Those in accounts, plus those burned, are those issued, after every movement. The sum is counted afresh at each start. No more than 2^62 are issued |
| Clocks | Time never goes back; no move is discharged late; only what is owed is waived; no work is owed when no move is |
| Verdicts | An answer is settled once, and never paid in its window; a bond is lost once, and never after settlement |

Overflow checks are on for the whole release build. An override for `rules` alone would miss most of it, since generic code is compiled
by the crate that uses it. `protocol` and `rules` deny wildcard arms over enums. Clippy cannot confine that lint to one type, and
over the workspace it had 84 complaints, so the other crates' matches on acts were only rewritten.

The arithmetic of `rules`, `protocol` and the VM's step was read for outside input; that of the judge and the listener from clippy's
`arithmetic_side_effects`. One sum was within a party's reach: owed work, at 30 million moves of a week each. It is now 128 bits wide.
`extremes` sends extreme numbers in terms, floors, tariffs, moves and queries, and found no panic in the rules in 20,000 sequences of 60.

Its first version failed now and then, by its own fault: it insisted that a proof be accepted after a stray pick had made that proof
wrong. That showed only because it "caught" mutants that it could not have reached. No mutant above is counted as caught by it alone.
