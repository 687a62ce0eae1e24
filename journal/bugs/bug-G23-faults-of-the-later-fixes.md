# G23: faults in the fixes of the judge, the commands and purchases

**Found by** two independent tests of those fixes, on the real programs.

## Fixed

**`permit --deny` ended an admission that no permit gave.** It came with F49's fix. A key was admitted, later permitted, and later denied. Its watcher stopped reading, and a lie became final. Nothing recorded why a key was admitted. The readers' row now has the keys that were admitted apart from a permit. A key that had both before the upgrade still loses both, which errs toward privacy. The test is `a_key_that_was_admitted_before_or_after_its_permit_reads_on_when_that_is_denied`.

**Two SDK retries with several choices waited ten minutes for each other.** It came with F35's fix, by which a marked retry waits for like calls that are under way. Each took some choices, and waited for the other's. A marked retry now takes its choices in order, so no two can wait in a circle. Taking only the first choice ahead was rejected: two retries that have both waited for a third then split the rest. It costs such a retry one write after another, and was not timed. The test is `two_marked_retries_of_several_choices_do_not_wait_for_each_other`.

**`up` waited for ever for a server whose stake backs no answer.** It came with F53's fix, by which such a server is not ready. `up` now starts it last, and does not wait. It shows only if another party takes over 10 s to start, so it has a script and no test.

## Open

**A party that had left keeps its least stake through a restore.** It came with G11's fix, which spares a bonded party's least stake. A party that had unstaked and redeemed all since the backup is bonded again. Redemptions then open only with `--accept-loss`, and it can redeem that stake a second time. The fix stays, since G11 let a lie become final with no sign, and this loss is bounded and announced. To try: take what an account is short from whatever it unstakes. `burning_again_takes_all_the_stake_of_a_party_that_had_left` is expected to fail.

**A cap that was raised after the backup** still gives its issuer room again, since a repeated deposit counts only up to the backup's cap. `a_repeated_deposit_counts_against_a_cap_that_was_raised_after_the_backup` is expected to fail.

**F36 remains between gateways that have one file of API keys and books of their own.** Neither knows of the other's order, so a key can stream at one and buy a single token at the other. It read 18,000 characters for 4 credits, and its payer was then refused for ten minutes. Customers' keys exist in one set of books, and cannot do it. No fix has been tried. `another_request_under_a_key_orders_nothing_at_a_gateway_with_other_books` is expected to fail.

**One key's waiting requests slow every payer.** It came with F36's fix. Each of 2,000 requests under one `Idempotency-Key` writes to the books every 250 ms, outside any fair queue, and another payer's requests went from 0.26 s to 3.3 s. The fix stays, since the old bug gave answers away. To try: one poller for each purchase at a gateway, which wakes the rest. No test shows it.

**Smaller, with no test.** A server whose stake backs no answer says that it is ready for its first 10 s. A backup that is killed early leaves an empty draft. With reads of 10 ms, long conversations sold 23% less in one run, since F5's fix reads a shared prefix back from the disk.

## Checks that got weaker

The same tests read each change to an existing test. These are not as strict as before:

- The rules' `redemptions.rs` expects the least stake to be left, which is the first open bug above.
- The tests of the server's `shortfalls.rs` went with that file. Its cases of scattered challengers, and of the worst length between two, have no replacement.
- `money.rs` no longer has several deposits on one answer, which an upgraded dispute can still hold.
- `quote.rs` allows the 111 s that fetches now add.
- A helper in `books/tests.rs` searches again after `InDoubt`, so it would not notice an early 503. `of_two_requests_that_hold_one_sample` no longer evicts a holder.

## Tests that one fix broke for another

The first whole run of CI failed nine tests, each every time. None showed a fault of the product, and each keeps its assertions. No second reader has confirmed these changes.

| Tests | Why they failed | Change |
|---|---|---|
| Five of the adversary's `trackers` | An empty amendment no longer gives later challengers games of their own | They use `without_backups`, as the rules' tests do |
| `a_watcher_does_no_work_on_games_that_it_could_not_afford_to_start` | It raised the bond on answers that were claimed already | The watcher unstakes instead |
| Two of the gateway's `sharing` | Their server refused as `expired`, after which a gateway now signs a new order | It refuses as `malformed` |
| `no_key_can_take_every_place_of_its_payer_on_any_route` | One poll no longer takes a request past the books | It waits until each upload has a place or a refusal |
