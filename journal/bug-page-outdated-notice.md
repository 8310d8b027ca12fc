# A notice outlived its change.

Found by a model, testing 0.5.0 in Chromium. "Switched to report only." stayed under "Enforcement enforce" after a switch at another host.

**Cause.** Only the page's next change removed a notice.

**Fix.** Each notice has a condition, and goes with the first report that fails it.

**Cost.** None known.

**Test.** `PageStateTest.aNoticeIsRemovedWhenItsChangeIsUndoneElsewhere`.
