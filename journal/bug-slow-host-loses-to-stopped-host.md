# A command failed at a stopped host, although the network's other host was only slow

**Symptom.** At a load of 240, `EnforcementControlTest` killed the first host, and `enforcement routes` failed with "Connection refused". The standby was running.

**Cause.** The standby's probe took over 3 s, which includes the start of the command's TLS client. With no host left, the command selected the first one.

**Fix.** A host whose probe timed out outranks one whose probe failed, and gets the command's own timeout of 60 s. So with one stopped and one paused host, the error now takes that long. `HostSelectorTest` failed before.
