# The page showed a dead standby as "joined" in green.

Found by a model, testing 0.5.0 in Chromium. The standby had been killed.

**Cause.** The row shows the directory, which lists a host whether or not it runs.

**Fix.** Another host's row has no color, and refers to that host's own page.

**Cost.** The page still does not monitor the standby.

**Test.** `PageTest.listsAStandbyAndWarnsOfADeadRelay`.
