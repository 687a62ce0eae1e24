# C8: one server or one API key took every place of a gateway

| How it showed | Fix | Test |
|---|---|---|
| One key with no credits held 1,024 uploads open, and every other user got 503 | Half of the places are the users' own | gateway `no_user_can_take_every_place_of_a_gateway` |
| A token every 5 s held a chat for the order's whole lifetime, since each message began the patience again | At each token a server must keep the pace that the lifetime assumes | gateway `a_server_that_drips_a_long_answer` |
| A server with most of the stake came to hold every place | With 256 orders in flight it comes behind the others | gateway `a_server_with_a_crowd_of_orders` |
| Log-probabilities that nobody wanted held an order, and its decline was no failure | They are refused, and a decline after 20 s is a failure | gateway `a_server_that_holds_an_order_with_no_token` |
| A body of 2 MiB took 250 MiB as a tree of values | Objects and values are counted first | gateway `a_body_that_would_swell_in_memory` |
| A long answer's log-probabilities took 200 MiB as such a tree | Each token's are written out at once | None of their memory |
| `(?i)` and 1,023 classes took 5 s before the deadline began | At most 64 classes with that flag | steering `what_is_not_supported_is_named` |

**Found by** the first survey's review of the buyer's path, and its reading of the project's own records.

**Cost.** With several users, one can have at most its share of 512 places and the 512 that are shared. An honest server that falls a minute behind the pace is left, and its run may go unpaid.

**Several keys.** A server that keeps just to the pace cannot be told from an honest one that is crowded. Four staked keys that each sold once and then did so could fill the places of a user who kept asking.
Now, with 384 orders in flight, the next goes to a server that has the fewest, among those of the best standing. `servers_that_keep_just_to_the_pace_leave_a_gateway_some_places` fails without that, and passes for up to 100 keys.
The cost is that a gateway so busy no longer draws by stake and price, except among equals. So splitting a stake gains orders there.

**What is left.** Each slow key can still hold one order more than the least busy honest server has. It takes hundreds of keys while that server is idle, and fewer while it is busy. Each needs the least stake and one sale.
`so_do_as_many_such_servers_as_it_has_places` is marked as expected to fail.

## An independent review

It held. The first checks of one user's uploads, of a body's memory and of a slow expression passed on a real gateway, and so did `load --shipped` through a restart of the judge.
The tests of pace and places passed six times out of six on two busy cores. No honest server was made to fall behind the pace.
The first report's test of a dripping server is not in the suite. Three tests cover its parts: the pace, the crowd, and several keys.

## A second review

**The rule for a crush gave orders to keys with next to no stake.** Two honest servers kept 400 orders in flight. Four keys with 1/4,096 of their stake had each sold once, and finished nothing.
They always had the fewest, and came to hold 780 places. Before the rule their stake would have drawn almost none.
A server's orders in flight are now divided by its recent sales, so a key holds places only in proportion to what it finishes.

`a_crush_does_not_hand_its_orders_to_a_few_poor_and_slow_keys` failed before that, and they now hold under 64. `nor_do_their_past_sales_let_rich_keys_take_every_place` tries the opposite case.
In a crush, a quick server still gets orders whatever its stake, and at any price up to the gateway's limit.

**A third review: a user can buy those sales.** In the same crush, a user bought one quick answer from each of the four keys, by name, for each honest order. They came to hold 1,024 places, against 60 without that.
With 8 or 64 honest orders in flight they held under 10. Leaving named sales out of the count was set aside: a quick key wins unnamed orders in a crush too, and an honest server that is busy with named orders would look slow.
`nor_do_sales_to_a_user_of_their_own_give_poor_keys_the_places` shows it. [Quotas](#quotas-by-stake) have since cured that.

## Quotas by stake

Every rule above went by how a server behaves, which a few keys can stage. Now a crush also gives each server a quota of the places, in proportion to its stake, and all together get only 128 orders beyond their quotas (`directory::quota`).
Within that, the rule of the least backlog still chooses. A server that is away, resting or has declined the order has no quota, so poor servers still get all that rich ones cannot take.

`nor_do_sales_to_a_user_of_their_own_give_poor_keys_the_places` now passes. So does `no_number_of_poor_keys_holds_much_more_than_the_leeway`, with up to 1,024 keys. Both failed without the quotas.
The second also has a case that was not known: one honest server with 256 orders came behind four poor keys, whatever their backlog, and they came to hold every place. Both are tests of the directory alone, and no real gateway was filled.

**Cost.** A poor honest server can take only 128 orders at once from rich and slow keys, and poor keys of theirs can use those up. It could take any number before, unless they had a user of their own.

**What is left.** Keys with most of the stake can still fill the places. `so_do_as_many_such_servers_as_it_has_places` has such keys, and is still expected to fail.

## Other mechanisms

These were worked through on paper, and none was built.

| Design | Why not |
|---|---|
| When places run out, move the order that is furthest behind to another server | One nonce keeps the user from paying twice, but then one of the two runs goes unpaid. Its server holds that against the user for ten minutes (`server::exposure`). An honest overload fills the places too, so it would waste runs when they are scarcest, and shut users out of honest servers |
| Move one only when another server has just finished one for the same user, far sooner | It has the same cost, less often. And keys that hold every place leave nobody else an order to finish |
| Charge a waiting order for its memory, and give it no place | It holds every signed excerpt as evidence, and its server chooses how many those are. For a chat with no length limit that can be about as much as a request's body. The user would still wait for those orders |
| Count each user's sales apart, so that no accomplice can buy any | A new user has none, and each of many new users would give each slow key an order |

No rule of choice can cure the case of many keys. Take more servers than there are places, with the same stake and the same past, of which only one stays quick. The gateway learns which only by ordering from each,
and the others hold each such order as long as a crowded honest server might. A request that names its servers in `provider.only` goes to none of them.

## An independent review of the quotas

**They could refuse an honest market, and that is fixed.** Only a server that had declined this very purchase lost its quota. So take eight rich servers that other gateways keep full, and two poor ones with 400 of this gateway's orders.
A purchase went to all eight, which used up its choices, and never to the two. A server now has a quota only for an order that would be risked on it anyway: a purchase's later orders go to none that is declining or unproven.
`rich_servers_that_decline_do_not_use_up_the_choices_of_a_purchase_in_a_crush` failed before that. The test that lost its `should_panic` keeps its assertion.

**Cost.** While every rich server has declined since its last sale, quotas do not bound the later orders that poor keys get.

## One more rule of choice, which failed

I counted the next order in each server's backlog, so that a server that had proved quick would beat an idle one, and drew among equals without regard to stake. I expected the quick server to be found after some 700 orders, and to keep the rest.
The other tests of the directory passed, and `so_do_as_many_such_servers_as_it_has_places` still failed. The honest server's one sale was the oldest, so it came last of all. An attacker can arrange just that, so I undid the change.

That test has 1,024 places. A gateway with 20,000 files now has over 10,000, and only keys by the thousand could hold one each. That is calculated, and no real gateway was filled.

## Why a stricter pace is no cure

A review proposed to demand more than a quarter of the floor speed. Whatever time T an order allows an honest server, a slow key can take as long, and until then the two send the same messages.
So with K such keys and r requests a second, they hold the lesser of K and rT places before any is late. T cannot be under the time at the floor speed, so this gains a factor of four at most, and honest servers could batch no orders at that speed.

To free a place sooner, a gateway must leave a server that is within its time. It would do the same to an honest one, whose run then goes unpaid. So no gateway can both keep its places against such keys and let every honest run be claimed.
