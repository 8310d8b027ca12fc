# A standby that a host of 0.3.0 had removed took the network at a second admission

A model found it, testing 7a3c2872.

- **Symptom.** The removed host bound itself and committed a policy, and the host that should stay was `moved`.
- **Cause.** Version 0.3.0 sends the removed host the new secrets, so they are not outdated. Any host that its secrets did not list could bind first.
- **Fix.** A host binds itself only if it was the last committer in the log's history, or its secrets list both it and that committer.
- **Failed attempt.** Remembering the removal in memory. The secrets of a network with one host list none, so a removed host that restarted could not tell that it was not that host.
- **Cost.** [A read of the history](bug-readmission-accepts-old-secrets.md).
- **Test.** `ReadmissionTest.restartedHostThatVersion030HasRemovedDoesNotBindItself`, `runningHostThatVersion030HasRemovedDoesNotBindItself` and `hostThatItsSecretsOmitDoesNotBindItself`.
