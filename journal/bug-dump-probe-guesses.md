# `verify` read a dump of one's own router as a collector's, and called its leaks `valid`

Found by a model: with a provider outside the directory among the dump's peers, or with the node paused for 13 s, 1,000 leaks were `valid` and the exit status was 0.

**Cause.** The probe took every result without an up, peer or down hop for "not in the policy".

**Fix.** Only a proven unlisted hop means that. A refused or undecided probe is tried four times, and then fails the command with its cause.
For a peer without a leaf, no verdict shows the relation, so the probe reads the policy. With the router's credential it cannot, and fails with a request for `--role`.

**Cost.** A table dump needs `--role` at a node without a policy, and with the router's credential if only peers outside the directory are in doubt. An unreachable node is reported 3 s later.

**Test.** `TableDumpProbeTest`.
