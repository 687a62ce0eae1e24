# W16: open seats pass audited lies under the default terms

## How it showed

Beside one honest seat, 63 accounts took seats for one draw and left again. They passed 195 of 200 lies whose audits had been ordered, and lost nothing.

**Found by** the first survey's review of the rules, in simulated time.

## Cause

`Terms::default()` opened 64 seats to any bonded key. Only `operator init` closed them. `tollgate up` used the default, and so did a cluster file that left `seat_ration` out.

## Fix

The default ration is 0, and `tollgate up` permits the watchers that it starts. A resumed cluster sends the same version of each permit, so it does not undo a `permit --deny`.

The test is rules `under_the_default_terms_no_drawn_lie_becomes_final_beside_an_honest_seat`, which fails without the fix.
Test fixtures and the simulator now ask for the 64 open seats that they had by default, so each seed means what it did.

## Cost

A watcher that joins a local cluster by hand needs `tollgate operator permit` for a seat, as on any other cluster. A cluster file that was written earlier keeps the ration that it names.
An operator who opens seats, or permits an accomplice, still gets what [security.md](../../testing/attacks.md#not-covered) describes.

## An independent review

The fixtures that ask for 64 open seats have the terms that they had before. The random test of the rules passed on 1,400 fresh seeds.
