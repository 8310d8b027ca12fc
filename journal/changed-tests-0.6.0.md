# Existing tests that changed for 0.6.0

A model that wrote none of these changes reviewed `git diff 0a3f0acb 267a1089 -- '*/src/test/*' known-issues`. It read the code and ran nothing.
No test was deleted or disabled. Three were weaker, and have since been restored as described below.

| Test or fixture | Change, and why | As strict? |
|---|---|---|
| `RepeaterHoldTest.moveWithoutAFreshVerdictKeepsTheHold` | The other host's Unknown has hops, since the client now reads them for a refutation | **No**, see below |
| `PageTest.listsAStandbyAndWarnsOfADeadRelay` | [The standby's row is not green](bug-page-dead-standby.md), and an assertion became a wait | **No**, see below |
| `KnownIssuesTest.scriptExitsWithZero`, `known-issues/pom.xml` | The timeout is 6 minutes instead of 10, at 0.5 threads a core instead of 0.2. The commit gives no reason; it adds cases | **No**, see below |
| `HeldRejectionTest.holdOutlastsNewCommunitiesAndPrependsButNotANewPath` | Expects no withdrawal instead of no announcement, since [the verifier now keeps the hold](bug-bmp-community-ends-hold.md) | Yes, together with `LeakEndTest.noFaultOrRepetitionEndsALeak`. Alone, its mock supplies the hold |
| `RestoreCommandTest.moveThatWasInterruptedAfterItsWrite…` | Expects a fresh key and neither earlier one; [the old expectation was a bug](bug-move-reuses-abandoned-key.md) | Yes |
| `BmpSessionTest.showsADenialOnlyWithTheRoutesAfterTheImportPolicy` | A denied covering route is no alternative; the old expectation was a bug | Stricter |
| `LeakTrackerTest.notifiesOnceForAnIncidentThatFlapsAndOutlastsARestart` | The returned router is visible, since only a scan now clears a lost client | Yes: the same events |
| `LeakReportsTest.anUnlistedNeighborWithoutARoleIsNotAccused` | Its marker route has a role, since a route without one is no longer reported | Yes |
| `StreamClientTest.refusesPast64Mebibytes…` | Reads the refusal after the call, where the client now delivers it | Stricter: the same bounds, and every later refusal |
| `RepeaterTest`, `SimulatedHost` | Results arrive after the call, as in the client | Stricter: none may arrive during one |
| `RepeaterHoldTest`'s set-up | The leak has citations and a role. The listener ignores the result of a replaced request, which has no verdict | Yes |
| `StreamOverloadTest`'s listener | A change of an unknown route counts as an error instead of throwing | Yes |
| `HttpLeakTest.holdsALeakWhileTheLogIsStaleUntilItIsReleased` | The warning moved from the host's status to the network's | Stricter: checks both |
| `DifferentialTest` | `IMPORT_FILTERS` moved to a second method, with five more scenarios | Stricter |
| `FrrRouter`, `BirdRouter`, `RouterLab`, `TokenConfigTest` | Name the route server's clients, and state the neighbor's ASN with filters, as the shipped files now do | Yes |
| `Neighbors` | The idle session is a raw one without updates, and waits 1 s before it reads | Yes |
| `RandomChangeTest` | Starts near 2^31 or 2^32 ms, [where verdicts failed to expire](bug-uptime-keeps-outdated-verdict.md), instead of at 1 s | Yes: the same seeds and assertions |
| `WatchedRoutesTest` | Its model uses `ResultCodes.isAwaiting`, since such a code may carry a leak bit | Yes |
| `FilterFormatTest`, `PageTest` ("a BMP session"), `alerts.yml`, `KnownIssuesTest`'s row check | Follow a new pattern, two new texts, and the move of the known issues to the README | Yes |

Only signatures, comments, added cases or added assertions changed in the other files, among them `FilterWatcherTest`, `ChangeCheckTest`, `RouterInspectionTest`, `RefusedRoutesTest`, `HttpFirstPolicyTest`, `HttpStandbyTest`, `RtrListenerTest`, `TestGroup`, `ManualVerifier`, `ScriptedVerifier`, `SimulatedFederation`, `SimulatedRelays` and `FilterInterpreter`.

## The weaker tests

- **`moveWithoutAFreshVerdictKeepsTheHold`.** Its old input would now fail for `TIMEOUT` and `UNREACHABLE`: `VerdictRules.refutesLeak` takes an Unknown without hops
  for a refutation. The review found no way for a node to send one for a leaking path. To restore it, return false there if `result.hopCount == 0`, and test both inputs.
- **`listsAStandbyAndWarnsOfADeadRelay`.** A page that shows `ready` only after a later refresh now passes. To restore it, replace the wait with
  `assertThat(browser.readTexts("#network-status .valid")).containsExactly("ready", "joined")`.
- **`scriptExitsWithZero`.** A script that times out is skipped, as is one that shows its bug. With less time and more load, a case may stop reproducing its bug unnoticed.
  To restore it, set `TIMEOUT_MINUTES` to 10.

## The new tests

The review read the tests added to existing classes, and the new classes that use processes, routers or real time. It only searched the other new classes for sleeps,
time limits and missing assertions, and did not read the new scripts of the known issues. No test that it saw asserts nothing.

- `SlowResourcesTest` depends on real time. Its `BURST` and `SNAPSHOT_BACKLOG` faults assert an unchanged term, so a stall longer than the 4.5 s heartbeat timeout can fail them.
- `EventLoopMonitorTest` sleeps 3 s and `HungKeyFileTest` waits 10 s, but both check a lower bound, which load cannot break.
- `LinkTokenTest.untestedTokenDoesNotDisplaceALaterOne` and the scripts are expected to fail, so no assertion of theirs fails the build.
- `FilterRepairTest` and `FrrKeptRoutesTest` skip the cases whose router is not installed.
