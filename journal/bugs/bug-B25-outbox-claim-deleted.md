# B25: a restarted server deleted a finished run's claim

**Found by** an independent test of disputes and their players.

**How it showed.** A run ended while the judge was down, and the server was stopped. Its owner unstaked everything, and started it again. The claim was refused as
not bonded, and its file was deleted. A moment later the server staked, and sold. The run was never paid.

**Cause.** There were two ways to file. A live sale's staked what its claim lacked. The outbox's did not, ran before the top-up, and removed the file after any refusal.

**Fix.** Both now go through `Claimant`, as does `--retire`. A refused claim stays in the outbox, and is sent every 2 s until the judge takes it, another claim
supersedes it, or its order expires in log time. In the last two cases it is moved to `outbox.unfiled`, and nothing deletes it.

- To top up first would not have been enough: a buyer's balance, or the cap, can also be short for a moment. And opening a provider may lower its speed, which the outbox must come before.
- A list of the refusals that are worth a retry would have to follow every new refusal. The order's expiry bounds the retries instead.

A live sale's refused claim is still not kept. Its buyer has been told of the failure, and has ordered elsewhere or given up, so a later claim would charge for an answer that nobody waits for.

**Cost.** One transaction and one query every 2 s for each such claim, until its order expires.

**Tests.** `a_claim_in_the_outbox_is_filed_though_the_server_starts_with_nothing_staked`, and `a_claim_in_the_outbox_that_is_refused_for_now_is_kept_and_filed_later`.
