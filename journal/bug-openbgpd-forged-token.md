# OpenBGPD passed on forged link tokens

A model found it while testing 0.5.0: a customer's community with the shape of the router's own token reached the provider.

**Cause.** `openbgpd.conf` deleted only the control communities, since OpenBGPD matches no range of numbers.

**Fix.** Its import rules delete every large community of the network's ASN. **Cost.** Rules that act on a neighbor's communities of that ASN must come first, and those communities are not passed on.

**Test:** `PrivateLinkTest`.
