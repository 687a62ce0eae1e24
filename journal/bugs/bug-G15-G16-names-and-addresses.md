# G15, G16: a name's dead first address, and a slow name server

**Found by** an independent test of `36a35853`, on hosts in network namespaces.

**How it showed.**
- G15. Each replica's name had two addresses, and on the server's host the first dropped packets. The server never connected after a restart, and its right answer fell by a timeout.
- G16. The first of two name servers was dead, so each lookup took 5 s. After a cut of 6 s the judge had no leader for as long as that lasted. `operator status` and `backup` failed too.

**Cause.** Every dial gave the name to `TcpStream::connect`. That looks it up anew, and waits two minutes for each address in turn. Each caller's timeout covered both, and threw away what the try had found.

**Fix.** One module dials (`crates/wire/src/dial.rs`), for parties, replicas, mirrors and the operator. A lookup runs in a thread that outlives its caller. A caller waits 100 ms for it, and then uses the addresses that were found last. Each address has a head start of 150 ms. A peer's second begins once the addresses are known. A gateway tries a server's addresses side by side too, but keeps no stranger's name.

**Rejected.** A longer timeout: each reconnection would still wait for the name server, so an election would take 5 s or more. A resolver library with its own cache: it would not follow `nsswitch.conf`, and so could disagree with every other program on the host.

**Cost.** A name that has moved is dialled once more at its old address if its lookup takes over 100 ms. A replica's start still waits for its own lookups.

**Tests.** `a_slow_lookup_outlives_its_caller_and_holds_up_no_later_one` and `an_address_that_drops_packets_does_not_hide_the_next` test the new module. The two scripts failed on `36a35853`, and now pass.

**A fault of the fix.** Two tests of the judge's port dial about 1,700 times at once from one thread, and one of them then timed out in five runs of six on a loaded machine. Racing a single address seems to have cost each dial enough further wake-ups for its retries to pile up. A name with one address is now dialled directly, as before, and both tests passed unchanged. Limiting the tests' dials also made them pass, but would have changed their workload.
