# Winning must not unbond a watcher

Current.

## The problem

A watcher staked exactly the least, 100,000. A cheater sold a one-token lie, waited for the challenge, and handed in a contradiction of its own.
*Measured* on a running cluster: the cheater lost 40 credits, the watcher won and was left with 99,995, and the next lie became final with no game.

The same run showed more than the report had. The first fee is burned by the challenge itself, so that watcher was refused as `not bonded` whenever it had
a game open. Stalling one game switched it off for hours. And a server that times out in an accomplice's game leaves the watcher's fees unpaid too.

## Options

All reasoned.

| Option | Verdict |
|---|---|
| The watcher tops its stake up from its balance | It may have no balance, and every other watcher would have to know to do it |
| Give every winner its fees back, by not burning them | Accomplices could besiege a wrong answer for nothing, and so buy any delay |
| Repay fees out of the burned half of the collateral | That half is lost anyway, so the first two games' worth of delay on each answer would be free |
| **Repay fees out of the reward** | Chosen. A cheater could already steer the whole reward to an accomplice, so it gains nothing new |
| **Fees count as stake until their game is lost, or their payer unstakes** | Chosen. They were burned, so they buy no guaranteed share more cheaply than stake does |

## What cannot be had

A game that is cut short shows nothing of who was honest. If delay is to cost an accomplice something, it must cost an honest challenger in the same place as much.
So when the fees in play exceed the reward, all get the same fraction. Repaying them in some order would let accomplices stand first.

The reward covers two whole games. Let the watcher have paid for one, and accomplices for *k* more. With their own way to the defeat repaid first, the watcher loses
*k* / (*k* + 1) of its fees, and the other side at least eight times that, at *k* = 2. The test measures crowds of 30 to 300 and asks for seven times. The watcher stays bonded
however long this goes on, and stops only when it cannot afford a bond.

An honest server pays no fees, and its collateral counts as stake, so it has no such fault.

A follower now gains exactly what the leader does, where it used to be one fee behind. A user who contradicts a challenged answer gets its reward less those fees.
`tollgate check` still holds that to the credit, since a game's view now says what it has paid.
