# An old disk undoes an enforcement change that neither the log nor another host has received (open)

A model found it by reading the first fixes of 0.4.0; 72a28ff1 has it too.

- **Trigger.** The log and all other hosts are unreachable during the change. Before any returns, the host stops, and restarts on an earlier copy of its disk.
- **Why no detection is possible.** The log, the other hosts and the disk are then exactly as in a run without the change, in which the host must enforce. No procedure can tell the two runs apart.
- **Options that were rejected.** Refusing the change would remove `report-only` during an outage, which is when it is needed. Reporting only after every start without a reachable partner would turn enforcement off at each restart of a single host.
  A copy beside `node.toml` is on the same disk by default.
- **Test.** `StaleSettingsTest.oldFileThatLacksAChangeFromALogOutageIsDetected`, expected to fail.
