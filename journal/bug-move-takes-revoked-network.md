# A rotation of a shared host's key also requested the move of a departed network, while that was revoked

A model found it by reading ff77d149, and another reproduced it in a test.

- **Effect.** By the code, that host would take the network back at its second admission.
- **Cause.** `move` took every network without a host in the log for a new one, but a revocation erases the hosts too.
- **Fix.** It takes such a network only if that has never committed, and names the others.
- **Cost.** A revoked network that did belong to the host needs `move --as`.
- **Test.** `SharedHostTest.rotatingTheHostKeyLeavesADepartedNetwork`.
