# E1 to E7: the explorer says things that are not so (open)

**Found by** an independent test of `36a35853`, in Chromium. No fix has been tried. Nothing is lost or leaked.

| | How it shows | Cause, by reading |
|---|---|---|
| E1 | With three replicas stopped, five are shown as signing for 12 s | `mirror.js` waits 12 s, since a mirror asks a silent replica only every 5 to 7 s |
| E2 | A cheater's right words are put down to "wrong numbers", though it ran another prompt | `answer.js` names a cause that the page cannot know |
| E3 | A buyer who has signed in is asked to sign in while the judge is away, and stays so | `text.js` shows the form after any error, and does not try again |
| E4 | A redemption is not found by its id, and only the last ten are listed | The search knows answers and parties alone |
| E5 | There is no way to sign out | None was built |
| E6 | Publishing never says that the gateway is silent | `publish.js` has no timer |
| E7 | Signing in for the proof leaves the text locked | Each form knows only its own reader |

**Test.** `a_browser_shows_the_known_faults` expects each of the seven to show.
