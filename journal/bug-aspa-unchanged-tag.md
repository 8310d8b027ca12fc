# A healthy validator's ASPA records went stale while its payload did not change.

Found by a model, testing 72a28ff1, with a mock of Routinator, whose tag changes only with the payload. Leaks that the records proved were then accepted.

**Cause.** Status 304 repeats the old `generated` time, and the source never sent an unconditional request.

**Fix.** Requests are unconditional once the document would reach half of `max_age_seconds`. Taking a 304 as a new timestamp would keep a hung validator's records in use without end.

**Cost.** One full download an hour by default, and one for each refresh while the validator's timestamp does not advance.

**Test.** `AspaSourceTest.followsTheTimestampOfAValidatorWhoseTagDoesNotChange`.
