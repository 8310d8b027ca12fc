# After a readmission, an outdated standby imported first

A model found it in 0.5.0. The standby was `ready` without a block and a customer, and the committer was `moved`.

**Cause.** A revocation clears the committer and the security sequence number, so every host passed both checks of the import. So did a host that 0.4.0 had removed.

**Fix.** The count of bindings survives a revocation. Unless it shows that the network only ever had one host, the import waits for `standby import`.
The other hosts are dropped, because nothing shows that they were not removed, and the routers only report if one of them has later enforcement settings.

**Cost.** One command, and adding the standbys again.

**Tests.** `ImportOrderTest`.
