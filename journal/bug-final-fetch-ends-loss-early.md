# With three hosts, a move trusted its enforcement settings before it had called the standby of 0.3.0

A model found it on real processes at f51ce13c.

- **Symptom.** A standby of 0.3.0 acknowledged `report_only` and hung. The new host enforced until the call to it timed out, and permanently, without a warning, after a restart in that time.
- **Cause.** The first reply ended the loss on disk, and only the end of the last call marked it again. No start repeats the final fetch.
- **Fix.** A move's fetch merges each reply at once, but ends a loss only after the last call.
- **Cost.** The node only reports until then. If it stops earlier, it only reports, with a warning, until `enforcement mode`.
- **Test.** `MoveFileTest.finalFetchKeepsTheLossUntilItHasCalledEveryHost`.
