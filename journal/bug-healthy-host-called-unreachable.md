# Concurrent changes of customers were refused because a healthy host was "unreachable"

A model found it, testing 7a3c2872. No release had it.

- **Symptom.** With three hosts and a client at each, 7% of the changes got status 503.
- **Cause.** After a conflict, the change was evaluated again at once, while the merge of the other change was still being copied to the third host.
- **Fix.** The standby probes only the committer, which waits for the other hosts.
- **Cost.** None.
- **Test.** `FencingTest.conflictingCustomerChangesOfThreeHostsAllApplyAndStayOutOfTheLog`.
