# The node's systemd unit did not allow for a data directory on another disk

A model found it by reading 72a28ff1.

- **Symptom.** Not run: the unit may write only below `/var/lib/hopproof/node`, and could start before that disk is mounted.
- **Cause.** The manual advised another disk without saying where.
- **Fix.** The unit waits for a mount at its `data` directory, and the manual gives the two settings for any other path.
- **Cost.** None.
- **Test.** None; `systemd-analyze verify` accepts the setting, and the unit was not started.
