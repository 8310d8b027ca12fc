# Two alerts could not fire on their conditions

A model found it, testing 72a28ff1.

- **Symptom.** `hopproof_unreplicated_networks` was 0 after an unreplicated enforcement change. In `secrets_outdated`, `/metrics` returned 503, so `HopproofNetworkNotAnswering` had no sample.
- **Cause.** The count ignored the enforcement settings. A host with outdated secrets can check no credential.
- **Fix.** The count includes them. Such a host gives every scraper `hopproof_ready` and the states of its outdated networks, which its errors disclose anyway, and nothing else.
- **Cost.** `HopproofNetworkNotAnswering` fires for that state in place of `HopproofDown`.
- **Test.** `HttpDiskFaultTest` and `SettingsReplicationTest.theLaterChangeWinsAgainstAClockThatIsAhead`.
