# C11, the sale's half: a panic in the engine ended a server's defence

**How it showed.** It was found by reading, and no order is known that makes the engine panic. A run that is handed a token outside the vocabulary stands in for one, and aborted the process.

**Found by** the first survey's reading of the project's own records.

**Cause.** Sales are taken inside a bulkhead, but they run on the batcher's threads, which are outside it.

**Fix.** A panic on a lane, or on one of its helpers, unwinds. The lane's runs are dropped, their orders are declined, and the lane starts again with new helpers.
The panic hook knows those threads by their names.

**Test.** tollgate `a_panic_in_a_sales_run_ends_neither_the_process_nor_its_sales`. It does not make a helper panic.

**Cost.** None in speed. The other runs of that lane are lost. The defence goes on with the store of prefixes and the device that it shares with the lane.

## An independent review

By reading only: a helper that panics releases the threads that wait for it, the store of prefixes takes over a poisoned lock, and a finished trace leaves its lane's threads before the defence has it.

## A second review

It held, as far as it was tried. The test above panics before the run begins, even on a model that gives its lane a helper. So model `a_helpers_panic_is_handed_to_the_caller` now makes helpers panic:
the lane gets the panic, their names are ones that the hook spares, and they do the next pass. By reading, a sale's run is never merged into a batch of the defence's, even on a GPU.
