# A command of root left a host key that the node could not read

A model found it in 0.5.0, with `policy show-stored` before the first start after an upgrade, and with `restore` after the loss of `host.pem`.

**Cause.** Every command copied the old host key, and the check of the user passed if the key was absent.

**Fix.** Only the node copies the key. Without a key, the check takes the owner of the nearest directory. A `backup` of root gives a new passphrase to the node's user, and creates no recovery key.

**Tests.** `DaemonUserTest`.
