# `restore --move` took back a network that had left a shared host

A model found it while testing 0.6.0. The network's own host became `moved`, without a warning.

**Cause.** The backup saved every entry of `access.json`, and the restore gave every denied network to the recovery key.

**Fix.** The backup of several networks asks the log, and omits those that have left. `restore --move` of a host's backup leaves alone the networks that deny the host key while others list it.

**Cost.** That backup needs a sync, and waits for its timeout if the log is down. To take such a network, restore again without `--move`, and run `move --as`. The same holds after a restore that was interrupted between two networks' writes.

**Remaining.** If a network leaves after the backup, and all the others remove the backup's key too, nothing distinguishes them, and `--move` takes all.

**Test.** `SharedHostTest.repeatedRestoreWithMoveLeavesADepartedNetwork`.
