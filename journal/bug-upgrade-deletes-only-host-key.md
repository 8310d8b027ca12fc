# The upgrade's last step could delete a host's only key

A model found it by reading 0.5.0. The manual had operators delete `data/host.pem`, which with `key_directory = "data"` is the only copy.

**Fix.** The node archives that file with the other old ones if it is a separate copy, and the step no longer names it.

**Tests.** `UpgradedHostTest`.
