# A stated role alone decides `leak_proven`

## The problem

`leak_proven` required a leak under both the stated role's procedure and the policy's. The policy has one relation for each neighbor, and a provider selects the downstream procedure. So a provider's leak over a peering or a route server passed,
as did every leak through a route server that adds its ASN, which must be listed as a provider. The ASPA draft selects the procedure for each session. A model found both cases with BIRD and BMP.

## Decision

The role selects the procedure of `leak_proven`, of the leak's hops and of blocked hops. The verdict stays `unknown` with `role_conflict`, because `invalid` means a leak under the commitments alone.

Rejected: listing a neighbor as both provider and peer. The commitment has one leaf for it, and others must read that hop as the more permissive relation anyway. The error now says so.

## What follows from it

- **A wrong role now rejects a provider's routes.** That is the same with plain ASPA. `status` warns of it. It does not warn while another session has the listed role, since no policy could end that warning.
- **Evidence.** My first version let `audit` confirm such a leak. But no proof covers the role, so changing `neighbor_role` in valid evidence would have accused any provider of the verifier.
  `audit` now reports the role as not checked, and names no leaker. Evidence of 0.4.0, which states no leak there, is still confirmed.

## Public records of new members

A public ASPA record stopped counting at its network's admission, so joining removed protection until the first commitment, which may be days later. It now counts while the directory shows no epoch, also after a revocation.
That reverses the expectation of the script behind [an earlier bug](bug-aspa-record-of-new-member.md), whose test now waits for the first commitment.
