# At most 500 incidents a second were saved, so a crash lost incidents that had been listed.

Known from the manual's limits, and listed by a model that reviewed 72a28ff1.

**Cause.** The limit kept a mass reset cheap, but a listing did not wait for the save. After a crash the lost ids were given to other incidents.

**Fix.** New incidents are saved in the step that creates them, before any listing, and all changed ones every second. The test of 10,000 incidents again runs at the product's interval.

**Cost.** Up to 20 more transactions a second while incidents start, and up to 10,000 rows a second during a mass reset, on the tracker's thread. Not measured.
A crash can still lose the last second of an incident's counts and end.

**Test.** `LeakTrackerTest.savesAnIncidentBeforeItIsListed`.
