# X17: the response to a retry could not be saved as a receipt

Fixed.

**How it showed.** docs/explorer.md says to keep any response of the gateway. But about 9% of those in a fault run had `signed: null`, all of them retries, and `tollgate verify` refused them.

**Found by** a tester of the clients, and the tester of promises.

**The cause.** The first signature came only by way of the server. An answer that was read from the judge had none, though replicas now sign on request.

**The fix.** The buyer asks two replicas for their signatures.

**Test.** gateway `a_retry_gets_its_receipt_under_two_signatures`.

**What it cost.** An answer that is read from the judge takes three more reads. If those take 5 s, it is delivered unsigned as before, and a retry with its key can fetch them.
