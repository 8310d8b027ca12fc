# A standby that a host of 0.3.0 had removed took the network at a second admission

A model found it, testing 7a3c2872.

- **Symptom.** The removed host bound itself and committed a policy, and the host that should stay was `moved`.
- **Cause.** Version 0.3.0 sends the removed host the new secrets, so they are not outdated. Any host that its secrets did not list could bind first.
- **Fix.** A host does not bind itself if its secrets list only other hosts, or if it has seen its removal in the log since it started.
- **Remains.** The secrets of a network with one host list none, so a removed host that restarts cannot tell that it is not that host. Recording the removal needs a new field in the store. Erase the disk of a host that 0.3.0 removed, or run `rotate keys`.
- **Cost.** None.
- **Test.** `ReadmissionTest.runningHostThatVersion030HasRemovedDoesNotBindItself` and `hostThatItsSecretsOmitDoesNotBindItself`; `restartedHostThatVersion030HasRemovedDoesNotBindItself` shows what remains.
