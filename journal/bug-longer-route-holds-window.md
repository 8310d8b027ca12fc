# A round trip that grew by 35 to 60 ms held lookups at a quarter of their rate until the load paused

The journal listed it at 72a28ff1, where a model had eased its test from 60 to 70 ms.

**Cause.** The window accepted a longer round trip under load only above twice its target delay, and took anything less for a queue.

**Fix.** `LookupWindow` measures a base delay at its minimum size. [lookup-overload.md](lookup-overload.md#the-base-delay) has the rules, the failed options and the cost.

**Still open.** Two relays that each send just over 400 results a second cannot be told from overloaded ones, and hold an event loop to that rate.

**Test.** `LookupOverloadTest.windowFollowsARouteThatBecomesLongerUnderLoad`, at ten round trips from 20 to 150 ms.
