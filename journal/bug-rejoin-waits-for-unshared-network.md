# A host with an empty disk hung if one of its networks had no standby

A model found it, testing 72a28ff1.

- **Symptom.** No listener and no log line.
- **Cause.** `rejoin.json` counted all networks of the host.
- **Fix.** It counts the shared ones. For a file of 0.3.0, the wait also ends once every partner has replied.
- **Cost.** None.
- **Test.** `MissingCommitmentTest.emptyDiskDoesNotWaitForANetworkThatNoPartnerHas`.
