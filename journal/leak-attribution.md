# Naming the cause of a leak

## Problem

An origin that omitted its real provider from its policy made that provider the `leaker` of the result, the incident and the webhook.
The verdict was right under the commitments, but the operator would have called the wrong network.

## Options

| Option | Outcome |
|---|---|
| Return Unknown where a hop is unlisted | Not built. A leaker could clear its leak by omitting a provider of its own |
| Ask the provider whether the origin is its customer | Not built. Customers are not committed, so a leaker would say yes |
| Add the second cause to every leak | Not built. It is noise where the leaker itself lists both neighbors as providers |
| Derive it from the citations | Chosen. It needs no question and no work in the verifier |

A leak rests on two `not_provider` answers. Each may be an omission unless the other end of its hop answers `provider` or `peer`.
The report named only the origin, but any network of the up-ramp can cause the same, and so can a receiver on the down-ramp.
