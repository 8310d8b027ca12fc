# A restore on a shared host loosened its networks' limits

A model found it while testing 0.6.0. After the loss of `node.toml`, `guess_limit` rose from 0 to 32.

**Cause.** The restore wrote the default `[budget]`, and protected only a network that did not list the host yet.

**Fix.** A restore on a shared host leaves `limits.restored`, so the node keeps each network's stricter limits as an override.

**Test.** `SharedHostTest.restoreWithTheKeyOfAnotherNetworkKeepsTheLimitsOfALostConfiguration`.
