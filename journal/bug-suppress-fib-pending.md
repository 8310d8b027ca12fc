# With FRR's `bgp suppress-fib-pending`, a rejection outlasted its leak (partly open)

A model found it while testing 72a28ff1. The prefix keeps no route after a valid one arrives, and FRR 10.3 keeps announcing the leak.

**Cause.** Zebra sends bgpd no notification for a route with distance 255, so FRR holds back every update of the prefix, also to the node. With the option, FRR sends a prefix's paths only while one is installed.

| Attempt, on FRR 8.4.4 and 10.3 | Result |
|---|---|
| Zebra denies the rejection (`ip protocol bgp route-map`), which does notify bgpd | FRR withdraws the leak from the node, which withdraws the rejection. The leak returns to the kernel about every 2 s |
| The rejection is installed in another kernel table (`set table`) | Updates flow, but the leak stays in the main table |
| `frr.conf` has `no bgp suppress-fib-pending` | FRR 8.4.4 decrements a counter of all instances even if the option was off. When the option was then enabled, the router did not announce a valid route. Not shipped |

No rejection can work with the option. `group_announce_route` sends nothing while an installation is pending, and `bgp_check_withdrawal` withdraws every path of a prefix that is not installed.
An installed rejection would hide the covering route, and one that resolved through that route could not be installed for a prefix that has none.
Setting the option before removing it would keep FRR 8.4.4's counter right, but in FRR 10.3 `bgp_suppress_fib_pending_set` resets every session for each of the two lines.

**Fallback** (`FibSuppressionDetector`). The node detects the option, alerts, and from then on sends that session no rejection for a prefix without an alternative. Prefixes with one stay enforced.

- A missing echo of the rejection was the first signal. It worked on FRR 10.3 only: 8.4.4 sends the rejection back before it marks the prefix as pending. So the node changes one rejection's local preference, and awaits that echo.
- A slow router, or BIRD with a hostname, sends no echo either. So a missing one only causes a route refresh. The proof is a refresh that omits the leak without a withdrawal, so no timeout ends enforcement.

**Cost.** At most one further UPDATE for each keepalive while new prefixes lose their routes. A router that does not echo within 10 keepalives sends one family's table again, and each time that timeout grows 16-fold. Not measured.

**Open.** With the option, a prefix with only leaks keeps them, and before the detection a rejection can outlast its leak by about 15 keepalives.

**Tests:** `FibSuppressionTest`, `SuppressFibPendingTest`, `frr_suppress_fib_pending.py`. With `--require-rejection` the script shows the open part.
