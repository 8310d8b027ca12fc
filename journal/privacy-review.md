# Review of the encryption and of G1 to G5

A language model that wrote none of the code made this review, in under an hour, by reading the code and running the
experiments below. It is not a cryptographer's audit, and proves nothing about what it did not try.

## Relays and encryption

| Finding | Fix | Test |
|---|---|---|
| Any member could list an unshared relay at any address. One message then made a shared relay connect there, up to 10 times a second, and the member's relay could link with it | Shared and unshared relays never link. Hosts leave their own relays as soon as a shared one is listed, so such links had next to no honest use | `RelayTest` |
| One of a querier's relays could mark any host as down with two forged bounces, although the other relay worked | A bounce counts only against routes through the relay that delivered it. Cost: a dead host takes up to four bounces, not two. Its standby is still asked after the first | `EndpointTest` |
| A host that overstated its access time, or replied ahead of the question, lowered the round trip of all hosts on its relay to 0. Their questions were then repeated early | An early reply only requests a probe of the relay | `EndpointTest` |
| An exception while handling one message closed the link that carries all hosts' messages. I found no input that causes one | It is caught for each message, counted, and logged once a tick | `EndpointTest` |
| If a host's earlier message key returned to the directory, the session was derived again and the replies repeated their GCM nonces. An honest host avoids that, but the log does not forbid it | Counters start at the process's uptime in nanoseconds | `MessageKeysTest` |
| A forged bounce was queued in the flow of the host that it named | It counts to a flow of the sending relay | None |
| The docs missed that HPKE's authenticated mode lets the holder of a receiver's key impersonate senders to it, and that a relay can tell the late replies | Documented | |

These tests were written with the fixes, and not run against the code before them.

What held:

- The suite is DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and AES-128-GCM in `mode_auth`. Both keys come from the export
  interface, as RFC 9180 section 9.8 describes for two directions. The library's own sequence numbers are not used, since
  messages are lost and reordered; the replay window replaces them. I did not run the RFC's test vectors.
- The `info` binds both host indexes, so a copied public key opens nothing. Points of small order give no session.
- Each nonce comes from an atomic counter for one key and slot. A restart draws a new key, and an inbound session is
  stored only after a message has opened under it.
- A reply needs the session's reply key, the querier's slot, a new counter and a pending id.
- Refusals have the length of an answer, and the reused reply buffer is overwritten in full.
- A route or a host binding is accepted only from that host's TLS key, and a member's rows in the directory are limited.

Left open, by reading only:

- A host may open 1,024 links to a relay, and each has write buffers outside the relay's queue budget.
- A prover's replies to all queriers share one flow between two relays, so a flood at a hub hurts its other queriers once
  that link is congested.
- A question has no expiry: a relay can deliver it once, late.

## Guarantees

Each test failed before its fix.

| Finding | Breaks | Fix | Test |
|---|---|---|---|
| `public_threshold` counted every subject. With 300 honest askers about a peering, 1,050 colluders made it public and a non-neighbor not, which a spent budget then showed | G2 | Only providers are counted. Cost: during a lock-out, a leak with stripped communities is not proven over a well-known peering either | `BudgetTest` |
| Removing a standby refilled what it had paid out, at each removal | G3 | What a share gains counts as spent | `SharedBudgetTest` |
| With three hosts, one route could spend the share of 2 charges, and that host's refusals were final | G5 | Such a host says `unavailable`, so the querier asks one with 3 charges | `SharedBudgetTest` |
| When a flood made a prover refuse a question without a token as `overloaded`, the verifier reused that failure for 250 ms, also for routes with tokens | G4 | A failure without tokens does not hold back a question with them | `LinkTokenTest` |

Rejected options:

- A secret threshold for `public_threshold`. An exponential one with mean T moves the odds by exp(h / T) for h honest
  askers, and G2 leaves a factor of 1.125, so it hides only h < 0.12 T.
- Counting questions that have a link token. It adds a hash and a table lookup to the path that most questions take.
- Shares of 3 + 3 + 3, which exceed G3, and of 4 + 4 + 0, which cost the third host's queriers a round trip all the time.

What held, on a lab of 400 networks with default settings (seed 77, one run). Members asked the hub through the relays
about a peer, a customer and a free non-neighbor.

| Tried | Result, the same for all three |
|---|---|
| The flag that requires a token, with a forged token and with none | Refused, with no charge |
| An answer token with its flag bit flipped, of another querier, of another subject, or sent as a link token; the other end's link token | No pads |
| An answer token used again | Returned unchanged |
| 20 queriers with 10 subject epochs each, false ones included | 200 distinct masked keys, and one length |
| 50 bursts of 120 interleaved questions | Every burst answered in order |
| The log's height after these questions, and after a change of customers | Unchanged |
| 2,000 guesses of 90 queriers, 1,024 at a time | Exactly 8 charges, then refusals. An answer token passed for its owner only |

The collusion benchmark at 200 networks found no violation after the fixes, and its leaks with stripped communities were
proven. It covers latency, policy changes and resets. I read that the empty reply message depends on no relation but
`provider`, and did not measure it. Standbys were tested on real ledgers and replicating hosts, not on the lab.

Fixed afterwards: a forged route with 512 candidate tokens occupied a link's one question in flight for 128 round trips
(G4), and many routes with one forged token each did the same. A queue for each link, shared by all event loops, would
only have reordered the wait. Now doubtful candidates are tried outside the link's query, all at once (`TokenSearcher`).
That costs one more round trip for a route with over four candidates, or on a link that was asked with invalid ones.

Left open:

- G5: two hosts can each charge one subject before they have exchanged it.
- G2: two commits at the same moment hint at a new peering. The log is public, and a change must take effect within 30 s.
- Two members can spend a network's budget, and a leak with stripped communities is then not proven there.
