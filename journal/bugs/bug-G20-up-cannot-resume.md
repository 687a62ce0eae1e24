# G20: `tollgate up` could not resume a market in which a party may not work

**Found by** an independent test of `36a35853`.

**How it showed.** After `operator retire`, the next `up` exited with 1 and took the judge with it, so nothing could run `retire --undo`. After `admit --remove` of the watcher, or once the server had taken out its stake, `up` waited for that party and started no gateway.

**Cause.** `up` needed every party to become ready, though a resumed market keeps the operator's decisions.

**Fix.** `up` asks the judge which parties have too little stake, are not admitted, or sell a retired model. It says so, and starts those last, with no wait. They can still play their games, and one that ends is reported like any node that ends later. A gateway with no seller left need only listen. Any other party that fails still fails the start, since that is how a wrong flag shows.

**Test.** `a_cluster_resumes_whichever_of_its_parties_the_operator_has_kept_from_working`. Without the fix, `up` exited with 1 after `retire`.

**Cost.** A few reads of the judge at each start. The server of a retired model still ends if it has nothing to defend, so after `retire --undo` it needs its `argv`, or another `up`.
