# `VerifyClient` kept a denied session, and refused the valid credential.

Found by a model, testing 72a28ff1: after one request with a wrong credential, all requests of that network were refused while the connection lasted.

**Cause.** Sessions were cached by ASN alone, and connections by address alone. A wrong credential could equally use another request's open session.

**Fix.** The keys include the credential and the host's fingerprint. A denied credential is tried again on a connection of its own, because a host closes a connection
after repeated denials, which would refuse other networks' requests.

**Cost.** One more connection for each denied credential in use.

**Test.** `VerifyClientTest.usesTheCredentialOfEachRequest`.
