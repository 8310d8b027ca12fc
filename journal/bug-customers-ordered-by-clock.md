# An earlier list of customers from a host whose clock was ahead replaced a later one

A model found it, testing 72a28ff1.

- **Symptom.** The committer restarted on an old disk and acknowledged a list, which the returning standby undid.
- **Cause.** Within one fence, wall clocks ordered the edits.
- **Fix.** The order is the fence, the epoch and a count. A committer [raises the fence at its start](in-sync-set.md), so an old disk's count does not matter.
- **Cost.** None. The encoding is unchanged.
- **Test.** `FencingTest.listOfALaterEpochReplacesOneFromAClockThatWasAhead`.
