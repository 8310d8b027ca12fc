# A host that was cut off from its partners, or could not write, went on enforcing after `report-only`

A model found it by reading the first fixes of 0.4.0; 72a28ff1 has it too.

- **Symptom.** The change warned `replicated: false`, and the other host kept rejecting routes without a time limit.
- **Cause.** A host compared its settings with the log only at its start, and only with its own generation.
- **Fix.** After each sync, a host whose [marker](bug-returning-network-enforces.md) of another host is behind the log fetches from it. If that fails, it only reports, [after a lease](bug-short-partition-stops-enforcement.md), until the change arrives or the operator sets a mode.
  That takes effect without a write, and is saved, so that it outlasts the other host's removal. A host that receives a change and cannot write it applies it in memory, without confirming it.
- **Failed attempt.** At first a host also logged a generation for each change that it copied. If it was cut off before its response, the change's own host took that for a missed change, and only reported.
  Now a host logs its own changes and those from 0.3.0, and takes over the generation of a host that is removed.
- **Cost.** In a partition of over 25 s, any change of the other host stops enforcement, also one for another of its networks. A host of 0.3.0 logs no generation, so its changes are not detected.
- **Test.** `StaleSettingsTest`.
