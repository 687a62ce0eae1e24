# Telling releases, and two servers of one key, apart

Current.

**The problem.** Three releases all called themselves 0.1.0, so nobody could follow a rolling restart. A party of another release logged one line and stayed ready. Of two servers with one key both were ready, and one sold 29 of 30.

| Question | Chosen | Rejected |
|---|---|---|
| What names a release? | The workspace's version, in `--version`, `/v1/status` and `tollgate_build_info` | The commit: a build script would rebuild at every commit, and a source archive has none |
| What may a party with other rules send? | Nothing. One comparison refuses its batch | A table of which acts need which version. It let an old server sell what it might not be able to defend, and grew with each format |
| Where is that refused? | At each batch, which states the version already | At the connection: earlier releases state none there, and reads are harmless |
| Which of two servers is not ready? | The older, by its number from the log, for 45 s after a newer one that has not stopped took its listing | Leaving the listing to the newer. After a crash that one never says that it has stopped, and [the key would sell nothing](../bugs/bug-X16-displaced-offer.md) |

**Cost.** A party that is not upgraded with the judge can no longer move, so it spends its allowance in any open game. The probe that explained a judge from before signed tickets is gone, so a party may only say that it reaches no replica there. `operator status` still names the release.

**Tests.** judge `a_party_of_another_release_is_refused_and_told_what_to_run`; adversary `of_two_live_servers_with_one_key_the_older_is_superseded_until_the_newer_has_stopped`; tollgate `the_program_the_status_and_every_roles_metrics_name_the_release`.
