# Two hosts that were both behind the log never finished their start

A model found it by reading 72a28ff1, and reproduced it in a test.

- **Symptom.** The host that started second never completed its start, and so did not warm up or report the end of it.
- **Cause.** A host in `catching_up` counted as starting for as long as another host replied, whether or not that one had the commitment.
- **Fix.** The start ends once the host has merged the copy of each host that replies. It stays `catching_up`, and takes `policy set`.
- **Cost.** None.
- **Test.** `LockoutTest.twoHostsThatAreBothBehindFinishTheirStart`.
