# A challenger buys the purchase, and one finder takes the reward

Current.

## The problem

A buyer was refunded by the verdict, and a cheater chooses when that comes: *measured* on the storm, p99 was 1 s if it hurried, 137 s if it went silent, and 665 s if it
moved at the last moment. Delay cannot be abolished, since a staller looks like a besieged honest server. It can be made worthless to the buyer.

The reward went to the games on the way to the server's defeat. The server chooses where it loses, so it could hand the reward to an accomplice *after* it had been caught.

## The refund

A challenger has replayed the answer, and knows that it will fall. So it pays the user the price now, and takes over the escrow. All options are reasoned.

| Question | Options | Chosen, and why |
|---|---|---|
| How is it offered? | An act of its own; any challenger with a balance; a flag on the challenge | The flag. A second act doubles a storm's challenges or costs a round trip, and nobody's balance should be spent unasked |
| From which credits? | The free stake above some margin; the balance | The balance. A cheater sets the price of what it sells to itself, so it could tie up any stake that refunds may touch |
| Who knows if it can afford it? | The watcher; the judge | The judge. An offer that cannot be met is ignored, and never refuses the challenge |
| If the payer loses its game? | The escrow goes back to the user; it stays the payer's | It stays. The user has been paid, and must not be paid twice |

A user's own challenge buys nothing, or it would shut out a real refund. A watcher used to stake its whole balance, and now keeps a tenth.

## The finder

The reward repays the fees of all games in play, and the rest goes to the first challenger still in play. The climb from the defeat, the shares, and each spot's
leader and head count are gone. The finder is found in the pass that gives the bonds back, so it costs no further row.

| Option | Verdict |
|---|---|
| All of it to the finder | Every follower would lose a fee on every win, which is the fault of [least-stake.md](least-stake.md) again |
| Keep one game's fees for the finder | An accomplice that is the finder then takes that out of a watcher's repayment: about 4 credits lost for each taken, against 11 |
| Fees first, in equal fractions if short | Built first, and wrong. Accomplices that are repaid lose nothing, so 122 fees at 7B turned every bounty into a burn, for free |
| Fees take two reserves, and no more | Leaves the least free delay, but at 7B a follower among 50 loses two thirds of a fee on every win |
| Two reserves and half of the rest | In 2 of 100 simulated runs a handful of games on a two-token lie then left a watcher poorer for winning |
| **Fees take four reserves and half of the rest** | Chosen. A cheap answer's whole reward still repays fees. At 7B the finder gets 20 prices whatever happens, and 70 followers are repaid. A crowd still loses seven credits for each that it takes from a watcher |

A contradiction now rewards the user only if no game is in play. Otherwise a cheater could still void every bounty, by way of a user of its own.

## What was measured

The storm without its backlog, once each, in a development build on a machine with five to seven times as many busy threads as cores. So only the ratios mean much.

| The cheater | Refund p50, p99 | Verdict p50, p99 |
|---|--:|--:|
| hurries | 2.2 s, 5.9 s | 4.7 s, 6.7 s |
| goes silent | 2.7 s, 4.4 s | 112 s, 178 s |

The refund no longer depends on the cheater. Those runs missed the goal of 1 s. We had guessed that a refund would take a small part of a prompt verdict's time, and at p99 it takes
nine tenths. The likely cause is that all 50 watchers challenge in the order of the answers, so the last answer's first challenge comes behind nearly all 400,000. If each began at a place of its own,
every answer would be challenged within the first tenth or so. That must not delay an answer whose window is about to close. It was [tried later](../runs/storm-third-pass.md), and cheaper challenges did more.

On 32 cores the refund's p99 is now [0.6 to 0.75 s](../runs/storm-third-pass.md#results) in the storm. With five replicas and all the parties on 8 cores it is
[0.5 to 2.1 s](reference-schedule.md#on-real-processes), since the first challenges then wait for a processor.

## What is left

A cheater that challenges its own lie first is its own finder, and halves its loss. Following earns nothing, so a second watcher's only motive is that the first may throw the game.
