# A test had to observe every router within an exemption of 20 s

A model found it by reading `EnforcementControlTest` on 72a28ff1. It was not seen to fail.

**Cause.** On a slow machine the exemption could expire before the test had seen the leak in use on each router.

**Fix.** The exemption lasts 2 hours, and the test steps the hosts' wall clocks. After 90 minutes the leak must still be exempt, which nothing checked before, and after 120 it must be rejected.

**Cost.** None in the product. **Test.** `aLeakIsRejectedAgainWhenItsExemptionExpires`.
