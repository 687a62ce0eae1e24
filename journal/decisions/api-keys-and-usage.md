# API keys that change, and a log of what they bought

Current for the keys. The log of purchases is replaced by [the-books](the-books.md) and [one-store](one-store.md).

## The problem

The gateway read its keys once. A deleted key went on buying, a key listed twice charged the later user, and SIGHUP killed the process. A buyer had no record of usage, and was never told of an overturned answer. The choices below were reasoned, unless they have a figure.

## When to read the keys

| Option | Why not |
|---|---|
| At SIGHUP only | Kubernetes sends none, and an operator who forgets believes that a key is dead |
| Poll, or watch the file | A request just after the edit can still buy |
| Each request waits for a look on another thread | Built first, in "gateway: follow the API keys file, and own the role's logic". It helped make [refusals dear](overload-at-a-gateway.md) |
| **Each request makes one `stat`, and waits only if the file has changed** | A file system that hangs blocks one of the runtime's threads |

File times are coarse, so a file that changed in the last two seconds is read again whatever they say.

The usual answer to a faulty file is to keep the old keys. Then a stray comma, which deleting the last entry leaves, keeps the deleted key alive. To drop all keys would fail every request while an editor writes.
So a file that does not parse keeps the keys whose text is still in it, and the others get a 503, which SDKs retry.

Mode 0440 passes and 0640 does not. The first is how Kubernetes mounts a secret; the second is more often a mistake.

## The log of purchases

The judge knows nothing of API keys, and lists no user's answers. So the gateway keeps its own log, in SQLite, which the mirror already uses. One thread runs its jobs in order, and no purchase waits for it unless its key has a limit.
It took 1.4% of a saturated gateway's profile, not counting the kernel.

An order is logged as it goes out. If its purchase shows no claim, the judge is asked after 10 s, and then at eight times its age until that is over an hour. So an answer that was paid for and never delivered is listed, and its text can be fetched.

Verdicts come from the feed's overturnings and refunds, and from the judge's list after a gap. The list does not say whether an answer is final, since that would send every settlement to every gateway.

A limit is held by reserving the dearest listed server's price. The reservation of a failed order is freed at once. Keeping it until the order expired would make the limit exact, but one 503 could then lock a key for minutes.
Limits are for one gateway, since its peers may be on other hosts.

The webhook follows Standard Webhooks, so OpenAI's SDKs verify it. That was tried once by hand, over HTTPS, as was a stream through nginx's defaults: 15 chunks came as 15.
