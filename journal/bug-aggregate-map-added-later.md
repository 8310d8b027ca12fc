# An `as-set` aggregate keeps its leaks if it gets a map that replaces its communities during a session

**Open.** A model found it while testing 87acd770 on FRR 8.4.4 and 10.3. The leaks stay in use (`would_reject`), with an alert, until the map calls `HOPPROOF-AGGREGATE`.

**Cause.** It is a case of [the aggregate with its own map](bug-aggregate-with-own-map.md), whose exemption held only from the start of a session.

**No safe fix.** After the change the aggregate has the same attributes as one whose new map replaces only the large communities. Exempting that one [withdrew it](bug-aggregate-exemption.md) on both versions.

**Test:** `AggregateTest.anAggregateWhoseCommunitiesAreReplacedLaterKeepsNoLeak`, an expected failure.
