# An old disk undoes an enforcement change that neither the log nor another host has received (open)

A model found it by reading the first fixes of 0.4.0; 72a28ff1 has it too.

- **Trigger.** The log and all other hosts are unreachable during the change. Before any returns, the host stops, and restarts on an earlier copy of its disk.
- **Cause.** Only that disk records the change.
- **Why no fix is possible.** Take two runs in which the host, in mode `enforce`, is cut off, stops, and starts on the same copy of its disk. In the second run it has also acknowledged `report-only` before the stop.
  No message has left it in between, so the log, the other hosts and the disk are equal in both runs, and the host acts alike in both. One of three things must therefore give:

  | Choice | Effect |
  |---|---|
  | Refuse the change | No `report-only` while the log is down, which is when it is needed. A host without a standby would depend on the log for it |
  | Only report after each start | The first run breaks: an acknowledged `enforce` does not survive a restart. Waiting for a partner does not help, since none has the change |
  | Enforce | The second run loses the change. This is the present choice |

- **Rejected option.** A second copy beside `node.toml` is on the same disk by default, and in the same snapshot of a machine.
- **Test.** `StaleSettingsTest.oldFileThatLacksAChangeFromALogOutageIsDetected`, expected to fail.
