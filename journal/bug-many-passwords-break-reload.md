# A reload with many passwords failed halfway

**Symptom.** With 3,000 TCP-MD5 passwords a reload failed, routers connected without theirs, and every later reload failed. A model found it on the running system.

**Cause.** The keys exceeded `net.core.optmem_max`. The listener had already replaced its routers, and Netty records its keys only after a complete change, so it cannot undo part of one.

**Fix.** A reload first installs the keys of each table in a socket of its own, and on a failure changes nothing and names the sysctl. The number of passwords is still limited by that setting.

**Test.** `ListenerReloadTest.morePasswordsThanTheKernelTakesChangeNothing`.
