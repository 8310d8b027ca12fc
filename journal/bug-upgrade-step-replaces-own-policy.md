# The upgrade step for FRR replaced the operator's own policy with the example's

A model found it by following the changelog word for word, on FRR 8.4.4 and 10.3. The [step that deletes nothing](bug-upgrade-step-crashes-frr.md) introduced it, and was never released.

- **Symptom.** A prefix that the operator's import map had filtered reached the provider, and another lost its local preference.
- **Cause.** `frr.conf` also has the example's maps and `neighbor` lines. The step named only the ASN, the addresses and the links as things to carry over.
- **Fix.** The step says to carry over every change, and why. The same run with the operator's policy in the new file kept all routes.
- **Test.** None in the repository, since only the instruction changed. `FrrUpgradeTest` starts from the unchanged example.
- **Cost.** None.
