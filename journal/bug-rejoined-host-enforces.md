# A host that rejoined from an empty disk enforced in a report-only network

A model found it, testing 72a28ff1.

- **Symptom.** While its partner could not connect to it, the host was healthy in mode `enforce`, and reported `replicated: true`.
- **Cause.** Settings were only pushed, and a missing file counted as the defaults.
- **Fix.** A host [fetches the settings](bug-stale-reads-after-pause.md) before it answers. After an empty disk they are lost until a fetch succeeds, and it only reports meanwhile.
- **Cost.** A host of version 0.3.0 cannot be fetched from, so a host that joins it only reports until that is upgraded or the operator sets a mode.
- **Test.** `SettingsReplicationTest.aHostWithoutItsFileFetchesItBeforeItIsReady`.
