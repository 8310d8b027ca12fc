# First records on slow links cost the log its leader again and again.

It was seen once [between continents](live-overload.md). A model reproduced it on 0.5.0 with 6,000 networks, replicas 90 to 220 ms apart, and
connections of 300 KB/s: the term rose by 24 to 27 in 120 s, and 70 to 649 networks became ready.

**Cause.** Heartbeats waited behind entries of 1 MiB, and a follower's responses behind the proposals that it forwarded. Votes were dropped while a
large message filled the window. A commit also timed out after 10 s although its entry stayed in the log, so its client sent it again.

**Fix.** [Transfers have their own connection](log-transfers.md), and a commit waits as long as its leader leads. In the same set-up the term stayed the
same, and all 6,000 networks were ready after 82 and 74 s in two runs; their 19 MB need 63 s.

**Not done.** It has not run on real links with packet loss, so the manual still advises one region.

**Test.** `BURST` in `SlowResourcesTest`, which lost its leader before the fix.
