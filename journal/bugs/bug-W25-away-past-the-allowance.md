# W25: a party that is away for longer than its allowance loses

No fix is possible for the timeout itself. A watcher that is back in time plays on, and [a timeout costs less than it did](#what-a-timeout-need-not-cost).

**Found by** the outside check, in its ninth round. The first survey had listed it as a limit.

## How it showed

Twice in [the outside check](../runs/ninth-check.md#the-last-runs), at `a97be1a` with seed 612748. Both scenarios pause their watchers until a heap of lies has been bought, and on a machine with a load of 100 that took too long.

- **`storm`.** All four watchers were paused for 39 s of log time, with a response window of 3 s and an allowance of 30 s. Each had just challenged answer 439, and lost by timeout. That lie became final.
  A later cut of 10 s found one of them with no allowance, and cost it 61 more games.
- **`crowd`.** Three pauses had left the only watcher about 850 ms of its 5 s. In a fourth, of 5 s, it lost its game on answer 750, and its seat with it.

That breaks "pausing a node may cost time, but never a right answer", which names no limit.

## Why the game must be lost

Take two histories. In one, an honest challenger is paused and will come back. In the other, a false challenger of a right answer has stopped for good. The judge hears the same silence in both, for as long as the pause lasts.
In the second the game must end, or the server is never paid. Whenever the judge ends it, a pause that is a little longer looks the same up to then. The same holds for a silent server.
So an operator can choose the allowance, which is 4 hours by default, but there has to be one.

## What that does not excuse

In both runs the watchers were back before the lie's window closed. In `crowd` the watcher found the lie again, some 10 s before that, and its challenge was refused: a key gets one game on an answer.
It was also the only seat, so the answer's audit had nobody to go to, and the answer was still pending when the run ended 100 s after its window. By the rules it becomes final, unaudited, after 7 days.
The argument above does not require either of these.

## The fix

A new act, `Resume`, takes up a game that was lost by timeout, where it stood. It has the conditions of a challenge, so it buys no delay that a new key could not.
A seat that has timed out on an answer can be drawn for it again, and may then resume after the window.

A second `Challenge` would not do. Acts are public, so a cheater could send an absent watcher's old one again and again, and win a bond each time. `Resume` names a log time, and undoes only a loss before it.
A fresh game would also have needed a second record for one key and answer in the rules, the archive and the explorer.

When a watcher's game ends and the answer is still pending, it resumes. That needs no word of the timeout, which its feed may have skipped. A restarted watcher finds the lie again, and resumes when its challenge is refused.
It waits while it is too slow, and gives up a game in which its proof was refused.

**Cost.** One more act, and the rules' format is 33. A timeout is no longer a game's last word while its answer is pending: the loss stands, but the game's view moves it from `verdict` to a count, `resumptions`, and forgets its fees.
The outside check's promise 2 has that exception. Its `money` does not know those losses, so it breaks in a run where a watcher has resumed, as `watchers-never-lose` does. A watcher that keeps timing out loses a bond each time, where it lost one.

## Tests

rules `a_watcher_that_is_back_within_the_window_can_still_overturn_the_lie` was an expected failure. It now sends the new act, and plays the game out. The rest are the rules' `resumptions`, a second run of `bedlam`,
dockets `a_watcher_that_has_timed_out_plays_on_however_it_comes_back`, and archive `it_follows_a_game_that_is_lost_and_resumed`.

`a_seat_that_has_lost_its_game_on_an_answer_is_not_given_its_audit` lost its game by timeout, which pinned the bug. It now loses by a step. `tollgate check` lets a timeout be undone only where that challenger sent a resumption that was not refused, and the game counts one.

The first runs depended on the machine's load, so the case was repeated at will: the only watcher was paused for 20 s, with an allowance of 4 s and a window of 60 s, on seed 612748 and four cores.
At `551bab3` it timed out in 17 games, 11 of 188 lies became final, and 6 more never settled. With the fix it timed out in 15, and all 188 fell. Each ran once, at a load of 100 to 200.

The scenario `long-absence` of the outside check shows what is left, and runs only if named. So does the expected failure `a_watcher_that_is_away_for_longer_than_its_allowance_loses_no_game`.

## An independent review

The rules' queues, deadlines and money held. 897 challengers, at every depth and many in one step's queue, timed out and resumed twice. A judge that kept nothing in memory gave the same results, each resumption within the 1 ms.
The archive held when a timeout, its resumption and the game's end shared an entry. Five things broke, and each is mended.

| What broke | Test |
|---|---|
| A restarted watcher skips the check of an answer on which it has a game, and its bookmark then passed that lie. If the game timed out in a later absence, no start resumed it. Real processes showed that, and with the fix the lie fell | tollgate `a_restarted_watchers_bookmark_does_not_pass` |
| By reading, nor did one for a lie that an audit had found outside its share | tollgate `a_restart_checks_a_wrong_answer_that_still_stands`, of the bookmark alone |
| `verify --challenge` was refused after a timeout. By reading, its advocate could also resume as the command ended, and leave that bond unplayed | tollgate `a_challenger_who_has_timed_out_resumes` |
| A resumed game tied in rank with the next, so a later challenger with an older account took the reward. A dispute's row now counts resumptions | rules `a_game_that_starts_or_is_resumed_later` |
| A docket with two keys dropped a resumed game when the feed told late of the first loss, and lost another bond | dockets `late_news_of_a_timeout` |

**The fix had made other tests less strict, with no change to their text.** A watcher that forfeited, resumed and won ended with a winning verdict. So the dockets' and the parties' tests, the market's `verdict`, the simulator and `load`
would have missed the forfeit, as would `right-stands` if no feed told of it. All now count resumptions, and the judge's JSON has that field. `moves-survive` also let a resumption excuse a read that came before it, and no longer does.

The two changed tests of the rules, the dockets' `world.rs` and the check `collateral` are as strict, by reading.

A later review found that the outside check's `moves-survive` had become less strict. It let any challenger's timeout be undone, though only its watchers ever ask for that.
A record in which the false challenger's lost game showed a resumption passed. It now fails, and `--doctor` has that case. `watchers-never-lose` already fails on a watcher's resumption.

## What a timeout need not cost

The argument above ends a game. It does not overturn an answer, or take a bond from a party that was right. Two rules did.

- A lost server's right answer fell if the watchers were away for the half allowance after the call for volunteers, though each has a whole one.
- A challenger that timed out lost its bond, and half of it went to the cheater, even if the lie then fell.

**A server's timeout now waits for the seats.** A seat's report also says that it has answered the calls for volunteers up to then. A server that has missed a deadline can no longer make that move, but it is out only once the frontier has passed the call, or an allowance later. Enrolment stays open meanwhile.

| Option | Why not |
|---|---|
| Draw one seat to defend, as for an audit | A false seat that is drawn lets the answer fall. It would also be a second audit on one answer. Not built |
| Each seat enrols or declines, for each answer | 1.6 million more acts for 200 seats in a storm. Not built |
| A second kind of report | It would keep a slow defence from holding up payments. But it is a new act, and a watcher that lacks it would delay every timeout. Not built |
| Wait for the frontier with no limit of its own | A seat may trail by a window for nothing, and a window can be a week. Not built |

**A timed-out challenger's bond stays locked until the verdict.** It comes back however the answer falls, since a cheater chooses how. To repay it out of the reward was rejected: the cheater would keep its half, and accomplices could drain an auditor's reward.

**A mistake on the way.** Every watcher hears of every late server. The first version held a seat's reports back for calls on other models too, which it never answers. Reading found that.

**Model checks.** `frontier::timeouts` has one honest seat that is away for a whole allowance, beside hostile ones that come and go. The tree's search, with the wait, shows that it is added once and changes no verdict. Neither has money, so [bonds and payouts](../decisions/payout-model.md) have their own.

**Cost.**

- With seats that report, a verdict on a silent cheater comes as before. One that does not report adds an allowance, which `quote` gives as `absent_seat_adds_s`.
- A watcher answers a call within a quarter of a window, where it drew a time within a quarter of an allowance. So a cheater that is a little late makes more of them replay.
- With an allowance under two windows, a seat reports more often: up to eight times an allowance.
- An accomplice that times out on a lie that falls loses only its fees. A server gets its share of a bond at finality.
- A dispute's row grows by 16 bytes. Bonds that were lost before an upgrade stay lost.

**Tests.** rules `timeouts`; player `a_watcher_that_missed_a_call_for_volunteers_would_report_past_it_only_once_it_has_enrolled`; the simulator's kind `calls`.

## A volunteer's bond

A volunteer has half an allowance. One that was away for longer lost its bond to a false challenger, though another defender then saved the answer. That bond now waits for the verdict too, and comes back if the answer stands.
The rule was first stated in [the model check](../decisions/payout-model.md), which failed until the judge followed it.

It gives a false volunteer no delay that it could not have for nothing before, since one that stalled on a right answer was released when the challenger lost. It does spare those that defended a lie whose challengers all timed out.
`a_volunteer_is_paid_though_one_that_is_out_made_the_same_move_first` had required the loss. It now requires that this volunteer neither loses nor gains.

**What is left.** The game is still lost, and a right answer falls if its server and every defender are away for too long. A seat that times out loses its bond. That also stands for all the audits that it has held up, which no one verdict excuses.
