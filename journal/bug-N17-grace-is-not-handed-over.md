# N17: the grace after an outage does not pass to the next leader (open)

**Found by** the simulator, in [`siege`, seed 146](fifteenth-check.md).

**How it shows.** The lead changed just before absent parties came back. Log time then waited 0.3 s for the rest, and not 3 s, so slow parties spend up to 3 s of their allowance.

**Cause.** Each replica earns grace only while it leads and pauses.

**Why it is open.** No fix was tried. The grace would have to travel with the lead. To give every new leader a whole grace would lengthen every pause that spans an election.

**Expected failure.** judge `parties_have_as_long_to_return_if_the_lead_changes_just_before_an_outage_ends`.
