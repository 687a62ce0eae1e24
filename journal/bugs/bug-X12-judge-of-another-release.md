# X12: nothing said that the judge ran another release

**How it showed.** A watcher was restarted on this release, beside a judge of the previous one. It stayed at "starting", logged `DecodeError` or "tls handshake eof", and a lie became final.
The operator's commands said that the judge did not answer. A new replica among old ones said to bring the missing replicas back, though the guide promised that it would name the cause.

**Found by** a tester of the operator's tools.

**Cause.** [A signed ticket](bug-C2-stolen-key.md#signed-tickets) has a new first byte. The old door takes it for TLS and answers with an alert, before any header with a format is exchanged.

**Fix.** That alert, in answer to a ticket, is put into words.

- A party that hears no replica asks one about every 5 s, and logs the cause once for each outage. It sends a ticket's first byte alone, and the rest of a TLS header half a second later.
  The first attempt at this fix only waited for the alert on the party's own connections. Against the real previous release that mostly failed, since its door hung up without it.
- A replica that cannot rejoin names the peers that run another release, and no longer suggests `vouch` while there are any. That also covers peers which refuse its format after the handshake.
- `/v1/status` has the replica's formats. `operator status` names those that differ or do not say, and so does any of the operator's commands that fails to call the judge.

The guide's section on upgrades now says what each of these does, and that parties need the judge's release.

**What was not done.** The party still cannot connect. Nobody has signed the alert, so a second try with an unsigned ticket, or with none, would let anyone on the path make a party a stranger.
Nor does the party exit, since the same forged alert would then end it. For that reason the words are "seems to".
Its `/readyz` still says only "starting", and its log's other lines may still say "tls handshake eof". The cause is in the line at level `ERROR`.

**Tests.** With real processes, `all_that_meet_a_judge_of_an_earlier_release_say_so_and_none_weakens_its_ticket`. Its judge is a stand-in that sends the old door's alert only when the real one can be relied on to.

**Cost.** An operator's command that fails takes up to 2 s longer, to ask the replicas for their formats. A party that hears no replica opens one more connection every 5 s.
