# A seat reports two times

Current.

## The problem

A seat's report was one log time, and it said two things. The seat had checked the answers before that time, and it had answered the calls for volunteers before it. A second act, Report calls, let the calls run ahead of the answers. Nothing let them trail.

A seat that is behind for too long gives up its backlog, and reports up to half a window ago. The judge took that as an answer to every call too. So a lost server's timeout stopped waiting while an honest seat was still replaying its answer, and a right answer could fall.
It was [found by reading](../runs/twentieth-check.md). No run had shown it, since no kind of run had both a backlog and an open call. The new kind `backlogs` has: with the bug planted again, a right answer falls in 9 of its first 32 runs. The model check could not, since its honest seat never reported answers past a call that it had left open.

## Options

| Option | Gain | Why not |
|---|---|---|
| Cap a yielded report at the answered calls | No new format | One slow defence then holds up every payment, and spends the seat's allowance. The seat can be lost for it, and the timeout then waits for nobody |
| Keep both acts, and let Report say nothing of calls | An old watcher goes on, and only delays timeouts | Two acts for one message, and a rule in the watcher for when to send the second |
| Read the old acts as short forms of a new one | An old watcher goes on unchanged | Code that only old programs need. Signatures cover the encoding, so each form would stay a case of its own |
| **One report with two independent times** | Each backlog holds up only its own kind. One act, and no rule that couples them | A watcher of one's own must change one act |

The frontier now holds both times, and `Reach` is the pair. `ReportCalls`, the planner's `poll_calls`, and the rules' separate map of answered calls are gone.
The new act has a new tag. Under the old tag, a batch of old reports could have been misread. `Volunteer` went in the same format: the protocol's page already told watchers to send Defend and standbys Stand by, and no shipped party sent it.

## What it costs

- A hostile seat can now leave every call unanswered and keep its seat. Before, it could trail by only a window for nothing. Each timeout still waits for one allowance at most, which `quote` gives as `absent_seat_adds_s`. To charge the allowance for calls too was rejected: an honest seat with one long replay would pay for it.
- A seat that holds its answers back sends a report whenever its calls have moved on. That is at most four in a response window, or sixteen in a challenge window if that is more.

## The upgrade

An old report may have passed a call wrongly, so the upgrade believes none of them about calls. A timeout that is pending then waits until each seat has reported once, or for its allowance.

The step from rules 39 converts each row by itself, in one function. The steps from 35 and 38 write through the present rules, so they pass their rows through that function first. A later change to a row is then one more arm there.

Making the fixture found that no upgrade from `89623a48` worked at first. That release gives a backup only to the operator, and the upgrade ran it with no such key. The upgrade now takes `--operator-key`, and asks for it before it starts anything.

## Tests

| What | Test |
|---|---|
| The judge | rules `a_seat_that_reports_past_every_answer_can_still_save_one_whose_call_it_has_not_answered` |
| The watcher | `a_seat_that_gives_up_its_backlog_reports_past_no_call_that_it_has_not_answered` |
| Every order of events | game-tree `frontier::timeouts`, whose honest seat now reports the answers up to any time |
| Real parties | The simulator's kind `backlogs`, and its planted bug `yielding-seat-passes-a-call` |
| The upgrade | The fixture `89623a48.tar.gz`, in upgrade `releases` and tollgate `upgrades` |
