# A denied default route switched off the limit

**Symptom.** Over BMP with the tables before and after the import policy, 50 leaks without an accepted alternative were denied under a limit of 10. A model found it on the running system.

**Cause.** `PeerInspector` took any received route for an alternative, even one that the policy denied.

**Fix.** Once the router has reported any route of a family after its policy, only accepted prefixes count. The test is per router, since a peer whose routes are all denied reports none after the policy. So the routes of a peer that is monitored only before the policy no longer count, and the limit applies earlier. A router that reports only received routes is unchanged.

**Test.** `BmpSessionTest.showsADenialOnlyWithTheRoutesAfterTheImportPolicy`, which had asserted the wrong result.
