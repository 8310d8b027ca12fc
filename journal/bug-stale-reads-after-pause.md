# After a pause or a restart, a host returned a policy, tokens, enforcement settings and verdicts that had been replaced over 30 s before

A model found it in a [fault run](promise-check.md), and another widened it, testing 72a28ff1.

- **Symptom.** For up to 0.4 s after a pause of 35 s, a standby served old providers, customers, tokens and `GET enforcement`, and proved leaks from old customers.
- **Cause.** A fresh mirror counted as a current host. The prover trails the mirror, and customers and enforcement settings are not in the log; they arrived only when another host pushed them.
- **Fix.** The operator's reads pass the [read barrier](read-barrier.md), and `GET enforcement` fetches the other hosts' settings. After a start, or a gap of 25 s between two syncs, `PartnerCatchUp` fetches each other host's networks and settings. Until every fetch has ended, the host is `catching_up`.
- **Failed attempt.** The read barrier alone left verdicts and `GET enforcement` stale.
- **Cost.** A host with standbys answers one round trip later after a start, a pause or a log outage, and about 1 s later if another host is silent. `GET enforcement` waits as long. A fetch of settings is an empty `MERGE_SETTINGS` call, to which version 0.3.0 responds with nothing.
- **Test.** `SettingsReplicationTest.aPausedHostFetchesWhatItMissedBeforeItAnswers` and `HttpStandbyTest`.
