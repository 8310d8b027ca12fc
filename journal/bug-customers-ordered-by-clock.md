# An earlier list of customers from a host whose clock was ahead replaced a later one

A model found it, testing 72a28ff1.

- **Symptom.** The committer restarted on an old disk and acknowledged a list, which the returning standby undid.
- **Cause.** Within one fence, wall clocks ordered the edits.
- **Fix.** The order is the fence, the epoch and a count. Within an epoch a change needs every host's copy, so the count never goes back.
- **Cost.** None. The encoding is unchanged.
- **Test.** `FencingTest.listOfALaterEpochReplacesOneFromAClockThatWasAhead`.
