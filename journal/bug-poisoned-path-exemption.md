# `enforcement exempt --leaker` did not match the network that an incident names for a poisoned path

A model found it while testing a49c5a72 on BIRD. The incident named the poisoner, while `enforcement routes` named no leaker, and an exemption for the poisoner kept nothing.

**Cause.** `RouteVerdict.findLeaker` took the sender of the leak hop, which for a poisoned path is an inserted ASN. A path with two leak hops had no leaker, even if one network caused both.

**Fix.** It uses the incidents' attribution, and has a leaker whenever all leak hops have the same one.

**Cost.** An exemption for an inserted ASN no longer matches. The attribution runs once for each leak's verdict; not measured.

**Test:** `RouteVerdictTest`.
