# Review of the peer claim construction

## Problem

A leaf must prove "peer" to a verifier that both ends answered, and to nobody else. The starting design masked the peer
key with a pad from the pair's X25519 secret, and was marked as untested. This review is the implementing model's own,
by argument and by `PeerClaimTest`. It is not a proof, and no cryptographer has read it.

## What holds

- **Soundness.** A lock that is not a hash of a known key needs a 128-bit preimage to open. A prover that finds two keys
  for one lock gains nothing, since either says "peer". The claim binds in one direction only: a prover can always send
  garbage, and the hop is then Unknown.
- **One answer shows nothing.** Its two fields are different halves of one hash, one of them masked.
- **Colluders cannot combine answers.** The pads depend on the querier, so one member must be admitted by both ends.
- **Copying a key gains nothing.** The directory has no proof of possession for X25519 keys, so Y can publish Z's key.
  X's raw secret with Y then equals that with Z, but both ASNs are in the pad's input.
- **A low-order key** gives a known pair secret. It exposes only claims about its owner, who could publish them anyway.

## What the review changed

| Defect | Change |
|---|---|
| Random fields for a non-peer differ when a question is repeated; a peer's do not | A decoy secret from the seed runs through the same code |
| When either end rotates its key, only a peer's fields would change for the same epochs. Asking before and after one rotation would identify a peering from one end | The decoy secret depends on both public keys, and all entries switch in one step |
| A prover that has not yet seen a new member's key would use the decoy, and the verifier would cache a claim that never opens | It refuses a question that names an epoch of a subject that it knows as a non-member. That depends on public data only |
| The same happens while a rotation propagates, and there is no public sign of it in a question | The rotating network commits a new epoch 10 s later, which replaces those answers |
| A non-neighbor's opening takes 80 µs and a customer's 20 ns. Repeating one question 1,000 times costs one guess and makes that 80 ms | The first admitted question stores an entry, which later epochs keep. The computation runs on another thread while the answer waits for the ledger |
| A closed budget refuses without limit, so even a hit or miss of the entry table could be averaged out of the noise | The budget looks the relation up only after its guess limits |

The first plan for a non-neighbor was to compute before asking the budget. That would have made refusals slow for non-neighbors
only, and given any member 80 µs of CPU for each refused question.

## What remains

None of these was measured.

- Y knows the pair secret, so Y and any querier can test whether X lists Y. That is Y's own link.
- The querier chooses the subject's epoch in its question. It can collect Y's pad for a future epoch of X, and later
  open X's claim while Y's old epoch is no longer answered. Y did admit a question about X from that querier.
- The first question about a non-neighbor costs the event loop one task submission, and is late if the worker needs longer
  than the ledger's commit. That is one sample for each subject and process start, and it costs a guess.
- With a `disclosure_limit`, the lookup precedes some refusals.
- After a rotation, a prover switches its fields one X25519 operation later if the rotating network is its peer.
- A prover that is cut off from the log for more than 10 s during a peer's rotation gives claims that do not open. A
  verifier that caches them has Unknown until it asks again ([bug-final-peer-claims.md](bug-final-peer-claims.md)).
- The leaf proves "X lists Y" to anyone whom the verifier shows it. Evidence is transferable by design.

## Second design: pads only for a link token

Two answers proved a peering to anyone who suspected it, and right guesses were free. Asking in order of size mapped all
of a hub's peers. An honest verifier and a colluder send the same question, so only evidence of a route can separate them.

| Option | Fields | Decision |
|---|---|---|
| Masked key, and both pads for a token | 48 bytes | Rejected: under `open_peerings` an end would send the other's pad as before, which opens the claim of a peer that did not opt out |
| One pad for both keys | 32 bytes | Rejected: the XOR of the two masked keys is then the same for every querier, and only for a peering |
| **Masked key, and a seed that is the XOR of two shares** | 33 bytes | Chosen. A token releases the seed, and `open_peerings` one share. It costs one more hash |

The worker thread and the entries of guessed subjects, in the first table, are gone (charged-quarter.md).

### Answer size

An answer is 714 bytes at 40,000 ASNs, of which 640 are siblings. Nothing else was cut:

| Cut | Saves | Why not |
|---|---|---|
| Siblings of 24 or 16 bytes | 160 or 320 bytes | A prover with one collision has two answers under one root, and a wrong verdict follows. That would take 2^96 or 2^64 hashes. Stored roots would need a second format |
| A binary tree | 128 bytes | A third more time to verify and build (commitment-tree.md), and the same second format |
| Omit the upper siblings that the verifier has seen | Up to 320 bytes | Replies have one length, and a cold verifier has seen none |
| No peer fields in a `provider` answer | 33 bytes | The length would show a relay the answer |
| The lock as the salt | 16 bytes | A new leaf format for 2% |
