# After a forced recovery that lost a listing, no member could change its policy.

A model found it while testing 72a28ff1. A restarted node repeated `leaf count 74 is outside the range 1 to 64`. Once other ASNs were listed, the log
accepted the old root, and the node was `commitment_lost`.

**Cause.** The lost commitment was the next epoch again, so the node took it as pending, although its tree covers ASNs that the log no longer lists.

**Fix.** A pending commitment whose tree does not rebuild is dropped. The network continues from the commitment that the log holds.

**Cost.** A policy change that only the dropped commitment held is lost with it, as the forced recovery announces.

**Test.** `LostListingTest`.
