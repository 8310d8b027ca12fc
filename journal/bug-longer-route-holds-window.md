# A round trip that grew by 35 to 60 ms held lookups at a quarter of their rate until the load paused

The journal listed it at 72a28ff1, where a model had eased its test from 60 to 70 ms.

**Cause.** The window accepted a longer round trip under load only above twice its target delay, and took anything less for a queue.

**Fix.** `LookupWindow` measures a base delay at its minimum size. [lookup-overload.md](lookup-overload.md#the-base-delay) has the rules, the failed options and the cost.

**The limit.** Two relays that each send just over 400 results a second hold an event loop to that rate, and its other updates are refused as `overloaded`.
A live question cannot help: its reply crosses one of the same two links, and is as long as a result. A relay that throttles on purpose can throttle those too.
Two changes that turn the excess into misses were tried, at 5,000 lookups a second for 5 s of virtual time. In the last two columns a miss costs each relay one result.

| Change | Answers and misses of 25,000, at 450 a second | The same at 700 | Sealed answers at 450, of 4,500 | At 1,000, of 10,000 |
|---|---|---|---|---|
| None | 4,490 | 6,990 | 4,498 | 9,999 |
| A relay counts as busy from 600 results a second | 20,693 | 6,990 | 88 | 9,999 |
| Lookups beyond the minimum window miss at once | 16,883 | 25,000 | 152 | 389 |

The first only moves the limit. The second brings back the collapse under overload. `ThrottledLookupTest` stays a known issue; it treats a miss as free.

**No rule can fix it.** A relay answers lookups from memory as fast as its connection takes them, so only that connection or the relay's CPU can hold it to such a rate.
A live reply crosses both as well, and is longer than a result: it has a token and the peer fields in place of one key. So a miss yields no further answer, and refusing is right.
A miss would help only against two relays that both throttle lookups alone on purpose, and those can drop the live questions too. The host also sees nothing that tells
the test's relays from the overloaded ones of `LookupOverloadTest`, except their rate: in both, pongs wait behind results. Those must cause no miss, so any rule is a threshold on the rate, and the same row returns just above it.

**Test.** `LookupOverloadTest.windowFollowsARouteThatBecomesLongerUnderLoad`, at ten round trips from 20 to 150 ms.
