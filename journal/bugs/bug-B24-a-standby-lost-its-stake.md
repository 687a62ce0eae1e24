# B24: a server could make its former standby lose its stake

**Found by** an independent test of disputes, on real processes.

**How it showed.** In a public market a server dropped its standby, sold 20 lies and fell silent. The standby was restarted, bonded all 20, and lost a fifth of its credits.

**Cause.** A standby enrols before it has replayed the answer, since it risks nothing. But the judge took the same `Volunteer` from a key that was not named as an ordinary one, with a bond.

**Fix.** A standby sends a new act, `StandBy`. The judge refuses it as `NotStandby` unless the server names the key, and the standby tries again while the server is late. `Volunteer` means what it did, so other programs keep working.

| Other option | Why not |
|---|---|
| Check the naming in the process | The server chooses when to drop it, and can do so between the check and the enrolment |
| A field in `Volunteer` | It would change a documented encoding |
| Always replay first | A standby may have all of its server's answers to replay, and would enrol too late |

**What it costs.** A new act and a new refusal in the protocol.

**Tests.** player `a_standby_that_its_server_does_not_name_bonds_no_lie`; rules `an_enrolment_as_the_standby_is_taken_only_while_the_key_is_named_and_never_locks_a_bond`; the simulator's kind `consents`, with the planted bug `standby-enrols-with-a-bond`.
