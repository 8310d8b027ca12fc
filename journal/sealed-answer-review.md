# Review of sealed answers

A model that had written neither the design nor the code read both, before the prover and the verifier used them: `SealedAnswerCipher`, the
second halves, and the bundle format. It is an argument from reading, and no proof.

## What held

| Question | Finding |
|---|---|
| Domain separation | The input has a fixed 55 bytes under the unused tag `0x17`. The second half has a purpose byte of its own. The other hashes start with an ASCII label |
| Offline search | Prover, subject and root are in the hash, so one guess tests one link in one epoch, however many bundles the attacker has |
| Counter reuse | A key belongs to one root and subject. That is safe while the plaintext depends on the tree alone |
| Padding | A key stream under a secret and the root, sorted among the entries. No two epochs share a byte |
| Voided trees | The header has the root's hash, and the keys need the root |
| Former neighbors | Their entries open with their old tokens only, and say what a live question would |

## What did not

| | Finding | Remedy |
|---|---|---|
| 1 | The design had a verifier try a few pairs of halves. An origin plants a forged second half of network A, and A adds its real halves further on. The id of the real first half with the forged second one has 56 unknown bits, which the verifier's relay can search | Look up only when a route has exactly one candidate of each half |
| 2 | The root binds the peer key but not its absence. A relay that has the token turns the key into zeros, and the opening still verifies. With "two sealed answers settle the hop", a real peering stays unconfirmed for the epoch | Ask live unless both keys open |
| 3 | An id is the same for all verifiers, and a lookup names its prover. A relay can read paths from the lookups that come together, and tell used entries from padding | None: G2 does not cover the traffic of honest verifiers at a hostile relay |
| 4 | A relay can seal a true opening under a forged token, or call a bundle awaited for ever | A hit validates no token, and the wait is bounded |
| 5 | Two bundles for one root differ exactly in the real entries after a rotation, which gives the neighbor count. Two plaintexts give the peer key | Everything that shapes a bundle is stored with its commitment |
| 6 | A header shows the size | Only listed relays may query or read bundles |
| 7 | A rotation does not close archived epochs | Stated in the threat model |

Finding 1 remains for a network whose routers attach only the first half. Check bits in the second half would let a verifier discard a planted
one, but 16 of them leave 96 secret bits and cost the attacker only 65,536 routes. A shorter id does not help, since two lookups add up.
