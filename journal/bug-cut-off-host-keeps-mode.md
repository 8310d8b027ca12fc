# A host that was cut off from its partners, or could not write, went on enforcing after `report-only`

A model found it by reading the first fixes of 0.4.0; 72a28ff1 has it too.

- **Symptom.** The change warned `replicated: false`, and the other host kept rejecting routes without a time limit.
- **Cause.** A host compared its settings with the log only at its start, and only with its own generation.
- **Fix.** After each sync, a host whose [marker](bug-returning-network-enforces.md) of another host is behind the log fetches from it. If that fails, it only reports until the change arrives or the operator sets a mode.
  That takes effect without a write, and is saved, so that it outlasts the other host's removal. The response to a push has the receiver's new marker, so a standby that fails after a replicated change costs nothing.
- **Cost.** In a partition, any change of the other host stops enforcement, also one for another of its networks. A host of 0.3.0 logs no generation, so its changes are not detected.
- **Test.** `StaleSettingsTest`.
