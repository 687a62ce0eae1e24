# Claiming every run that was accepted

Current.

## The problem

In an outside trial (SmolLM2-1.7B, 8 buyers, a horizon of 60 s) a server had finished answers refused in 3 runs of 3. It was full, so it timed itself again,
beside its own sales. The result was low. It had no pending answer yet, so it declared the lower speed, and its open sales no longer fitted under the cap.

The judge knows nothing of a run until its claim. So everything that it checks at a claim can change between the server's yes and that claim. Reading
`rules/src/answers/claim.rs` from top to bottom gave the whole list.

| What the judge checks | How the server could spoil it | Now |
|---|---|---|
| The cap, and the collateral, which rises as the speed falls | A lower declaration | The speed only rises while a sale is open. A trial beside sales can only raise the estimate |
| | An order gave up after 3 s, and its declaration landed later, under other sales | A declaration is seen through by a task of its own, which holds the lock |
| | A restart lowered the speed, and only then filed its outbox | The outbox is filed first. New sales then also know what those claims lock |
| Free stake | It counted a claim's collateral at a speed that it had declared since, and so thought that it had more left | It counts at the speed that the sale was granted |
| | `tollgate unstake` under a sale | It stakes what the claim lacks, from its balance and within `--stake` |
| The model that the key is confined to | `--retire` confined the key and never opened the outbox | The outbox is filed first |
| | A start with another model dropped the outbox in silence | The start is refused until those orders expire |
| | It took orders after it had seen that another process had retired its key | It declines them |
| The price | None: the judge holds a claim to its order's tariff, and not to the offer | |

## What was not done

**Raising the speed again when a claim is refused.** It looked like a cure for every cause at once, including a second process with the same key that starts
while the first still has sales. But that process has lowered the speed because its machine is slower, and it is the one that will defend. Raising the speed would
risk a collateral of a hundred prices to save one. So two processes with one key can still cost each other their open sales, and the manual says to let the old one end first.

**A run that outgrows the server's memory** is still stopped unpaid. Only its first 512 tokens have room set aside, though it [goes ahead of new orders](no-length-limit.md#memory) for more.

## Settings that cannot work

A server with an `https://` or dead `--endpoint` said that it was selling. Opening a TCP connection there would pass for any other program at that address, such as a
rival whose settings were copied. So the server sends an expired order with a random nonce, the way a gateway does, and waits to see that nonce arrive. That comes before
it stakes or lists anything. A server with pending answers goes on defending them, as after any other failure to sell.

Some networks do not loop back, and some balancers route only to a server that is ready. Those need `--skip-endpoint-check`.
