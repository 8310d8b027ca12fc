# `audit` failed true evidence of an observed path of one AS.

Found by a model, testing afcdde39: 22 of 1,500 results of 0.3.0 failed with "the hops are not those of as_path". No release had the bug.

**Cause.** A saved result names its ASNs only in its hops, and this one has none. The stricter audit compared them with `as_path` anyway.

**Fix.** A result without hops has no ASN to compare. Its hop count and role are still checked. It costs nothing.

**Test.** `AuditCommandTest.confirmsAnObservedPathOfOneAs`.
