# Deadlines

Current in outline. Counting all work at floor speed is replaced by [declared-speed](declared-speed.md) and [reference-schedule](reference-schedule.md).

## The problem

An honest party must never forfeit, whether it owes one move or 60,000, and even if it is cut off
for hours. A cheater must not be able to turn the same generosity into days of delay.

## Options

These figures come from a simulation made before any code (5,000 hostile schedules, a 10 s window,
a 30 s allowance). It was not repeated.

| Rule | Schedules with an honest forfeit | Longest stall |
|---|---|---|
| Fixed window | 4,729 | 100 s |
| Window + allowance for each move | 1,749 | 400 s |
| Window + owed work | 3,801 | 260 s |
| Window + owed work + allowance for each move | 0 | 560 s |
| **Window + owed work + allowance once** | **0** | **290 s** |

The last is `rules::clock`. To see that the tests hold it in place, each half was taken out in turn.
Without owed work, `a_besieged_server_at_floor_speed_survives_being_cut_off_for_its_whole_allowance`
fails. With an allowance for each move, `stalling_buys_one_allowance_...` fails.

## What the first design left open

**The work of delivering a move.** It has to be what an overloaded judge guarantees, not what an idle
one gives. With one batch in flight and a 100 ms tick, a 1 KB dissection is worth 50 ms: a silent
cheater with 8,000 challenged answers would get 400 s on top of its window. Both factors were cut.
Ticks are capped at 40 ms and four batches of 4 KiB were then guaranteed ([now more](client-batching.md)), so the same dissection is worth 5 ms, and
a narrow one less. The cost is 50 tick entries a second, and 16 KiB of queue for each bonded party.
This was worked out, not measured.

**The two sides do not have the same work.** An honest server knows that its output is right, and
replays it as one batch. A challenger has to decode from the first wrong token on, because a liar may
post true roots past its lie, and rejecting a true root loses. So the floor speed has both rates.

**"The largest owed move, twice"** would need a sorted set for each party. A high-water mark that
resets when the party owes nothing errs only toward more time, by at most one move.

**A spent allowance grows back**, by 1 ms in every 100. The rate was chosen and not measured. It adds at most 1% to a stall.

## Whose allowance

At first a party had one for everything. A server that stalled on its wrong answers then had none for its right ones, and lost
them in a cut-off that it had been promised to survive. `two-faced.json` shows it: *measured*, 33 of its 120 right answers timed out.

| Option | Verdict |
|---|---|
| Leave it, and have the checkers excuse a server that has stalled | A right answer is overturned and an attacker is paid for it. The checks get weaker too |
| Charge the party only when it is silent in all its games | Unsound (reasoned). A server whose only open games are on wrong answers is silent in all of them, and its right ones are challenged later |
| Give the allowance back when the answer is overturned | Too late (reasoned). The deadlines on right answers have been fixed meanwhile, and never move |
| **One for each answer** | Chosen. `two-faced.json` has no forfeit |

This is not the allowance for each move that the table above rejects. Moves follow each other, so their allowances add up;
answers are disputed side by side, so theirs do not. No verdict waits for more than one, as before, and a new challenger brings no
new one. The price: every answer of a server that is gone for good takes a whole allowance to fall, where only the first ones did.

A challenger keeps one for all its games. It chooses them, so it has no innocent ones to protect, and a storm has millions. A
server's account is still charged for every late move, which gives its operator one figure to watch: the least that any answer has.

## Clocks that start late

One dissection can give a crowd a move to make, so its clocks are started by chores. That looked as if it could only give time. But a watcher
hears of the move at once, and works in the order in which it hears. So a later move's deadline could leave out work that comes before it.
[The audit](../runs/audit-of-the-rules.md#a-watchers-work-could-be-kept-off-its-clock) has the attack and the options. A challenger's deadline now also counts
the longest move of every other dispute in which clocks are still to be started.

## Finding the deadlines that have passed

Reasoned, not measured:

- One ordered set of all deadlines is touched twice by each of a storm's millions of picks, and is as
  large as the number of games.
- A heap with lazy deletion is cheap to push to, but keeps every stale entry until its deadline,
  which in production is hours away.
- Each dispute with a small ordered set of its own, and the global agenda with one alarm for each dispute. This was built, but
  such a set cannot be read [a page at a time](dispute-memory.md).
- **Chosen:** the same alarm, which may ring early, and for each page of games a bound that may be early too. Deadlines almost
  always grow, so a move rarely touches either. A bound is made exact when its time comes.

A move that arrives after its deadline is refused even if the forfeit has not been processed yet, so
the outcome does not depend on how far behind the chores are.
