# A host lost a configured relay without a warning

**Symptom.** After `federation remove-relay` of one address in `relays`, the host ran on one relay, and `hopproof_configured_relays` fell to 1. A model found it on the running system.

**Cause.** The status listed the published route, which omits addresses that the directory lacks.

**Fix.** The status adds every other address of the setting as not connected, which gives the warning and `HopproofRelayUnreachable`. That also covers a mistyped address.

**Test.** `HostTransportTest.hostReportsAConfiguredRelayThatTheDirectoryHasRemoved`.
