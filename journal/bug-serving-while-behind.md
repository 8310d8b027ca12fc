# A host kept serving a network that was behind its other hosts, so that network's routers got `no_commitment` and did not fail over

A model found it in the [fault runs](promise-check.md) before 72a28ff1.

- **Symptom.** With the hosts of each network cut off from each other, a change on one host left the other's routers undecided until the partition ended.
- **Cause.** A heartbeat said serving unless all networks of the host were `catching_up`. No other state counted.
- **Fix.** A heartbeat says serving only if the network of each session on its connection is `ready` or `no_policy`.
- **Cost.** Each connection checks its sessions ten times a second; not measured. A connection has one flag, so a client that puts several networks on one connection fails all of them over together.
- **Test.** `ServingHeartbeatTest`.
