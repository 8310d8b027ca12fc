# A waiting import had no remedy if the policy was outdated too

A model found it in 0.5.0. `standby import`, `rotate all` and `move` demanded `policy set`, and the node, which alone takes a policy, demanded one of them.

**Cause.** The operator's decision existed only in the command's process, and `commitment_lost` allowed no write without a whole policy.

**Fix.** A change of the kind `TAKEOVER` is written in that state, without a commit. The node then has a record, stays in `commitment_lost`, and takes `policy set`. A recovery key's listing is of that kind too, since it had the same dead end.
`move` and `rotate all` are so only for an import: after a forced recovery they would drop the host that has the lost record.

**Tests.** `ImportOrderTest`.
