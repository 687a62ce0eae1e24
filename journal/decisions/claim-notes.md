# A feed without tokens

Current.

## The problem

The feed sent every claim's prompt and output to every listener. At 2,300 claims a second of 1,020 + 129 tokens, 200 watchers slowed log time to 0.22 and heard 52% of the claims.
At the market's real 6,500 tokens each watcher would get about 40 MB a second, and the judge would send 8 GB, to parties that check 1% of it. Any stranger could listen too.

## Options

| What a watcher is sent for each claim | Bytes | MB a second at 2,300 | |
|---|--:|--:|---|
| The transcript | about 18,000 | 41 | As it was |
| Its sample only, filtered by the replica | 0 | 0 | The replica would hold the secret, and know the sample before the claim. Reasoned only |
| A summary: ids, lengths and roots | about 250 | 0.6 | Built, as the topic `claims`. It outweighs the sample's own tokens, which are 0.4 |
| **A note** | **under 40** | **0.1** | Built, as `claim_notes` |
| Nothing but a count | 0 | 0 | The triage needs the server and the length, and a watcher of one model would fetch all the others. Reasoned only |

A note has eight bytes each of the id, the server's key and a hash of the summary, four of the claimed root, and the length. Its number, time and model are differences from the note before it.
Four bytes of the server would not do: a cheater could grind a key that shares them with a large honest server, and dilute its turn as a suspect.

The notes of one entry are one event. The feed makes it once, and its encoding is shared, so a listener costs a lookup for each entry and nothing for each claim.
Watchers never followed final answers, only overturnings, and the feed already spaces a crowd's wake-ups by up to 100 ms. Neither needed a change.

## The sample

**It is drawn by number.** It was drawn by id, but a note has only part of that, and a buyer in league with a server chooses ids. A number is never used twice. A bookmark's frontier means the same under either draw.

**Each transcript is held against its note.** The watcher works the summary out again from the tokens. So the replica that serves tokens can neither hide a lie nor frame a right answer, and what it leaves out is asked of a second.
A key that is not admitted waits, and skips nothing.

**The read is still linearizable.** The check would allow a stale one. But reads share their question to the leader, so that would save one round trip between replicas, which the prefetch hides, and no work.
It would also let a replica that is cut off serve a watcher whom the operator has removed. Fetches are spread over the followers because each client has a home of its own.

**How far to fetch ahead.** A worker must not wait a round trip for each answer. But what is chosen early escapes the triage, and a page of 64K tokens is many minutes of a 7B model.

| Window | Result, with replays of 2 ms and a round trip of 150 ms |
|---|---|
| Grows when a worker waits, and shrinks by each transcript that has waited too long | The worker was busy 70% of the time. One overshoot made the whole queue late, and the window collapsed |
| **Four times what left it in the last round trip and 100 ms** | Busy all the time. After a change to replays of 1 s, at most four answers are chosen ahead |

## What else moved

- An auditor used to have the transcript from the feed, in a cache of recent claims. It now fetches, so its deadline has 4 us more for each token, and the cache is gone.
- The fetch added a round trip to a restarted watcher's first challenge, and a test that counts them failed. The first page of notes now shares the round trip that reads the last closed answer.
- A page of notes covers 2,048 answers. With the 512 of a page of transcripts, a watcher 150 ms from the judge would catch up at 1,700 a second, and so never (calculated).
- A landmark has parts of the id and the root. Leaving the root out looked harmless, but two tests of rollbacks change only that, so a note carries it. Older bookmarks are read as they are.
- A mirror relays summaries, and the hash of claims chains those. It now spares the judge only the notes. It stays since `--mirror` is documented, and it lost its accounting of bytes and its hashing of tokens.

## Measuring it

`cargo bench -p tollgate-judge --bench capacity -- sampling` files 2,300 claims a second of 6,500 tokens, without and then with 200 watchers that each fetch 1%.
On a crowded machine the mean watcher got its whole sample, 182 transcripts of 18,244 claims. The bytes in the first table are calculated, and a test bounds the note's. The replicas' load has not been measured on quiet cores.
