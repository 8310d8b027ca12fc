# A slow relay waited idle for its last bundles, for up to a minute

A model found it in a fill of 30 relays on separate machines, where one held 39,865 of 40,000 bundles after 51 s and the last after 79 s. It reproduced it on one machine, with two of eight relays stopped for 95% of the time:
155 bundles had no fetch, and their next query was 12.8 s away.

**Cause.** A relay makes up for lost announcements by asking a newly connected relay for its networks' bundles. That left two gaps, and the run does not show which of them it met:

- A link that closed and reopened between two ticks did not count as new. A busy relay's ticks are seconds apart.
- A relay announced only to those whose first pong it had, as of its last tick. The other end may have asked before that.

Such a bundle waited for the queries' back-off, which had grown while its host was still building it.

**Fix.** The end of a link makes its relay new again, and announcements go to every open link.

**Tests.** `BundleReplicatorTest.announcementLostWithALinkThatReopensBetweenTwoTicksCausesAQuery` and `announcementReachesARelayWhoseFirstPongIsOutstanding`. Each took 21 s of virtual time before, and takes under 0.5 s.
