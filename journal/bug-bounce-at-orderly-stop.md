# An orderly stop of a host left live questions from a distant site undecided

A model found it in [its measurements](scale.md#two-open-results-of-release-020), with up to 45 misses for each stop.

**Cause.** Queriers learned of the stop only from a bounce at the host's relay, and asked the standby a round trip later.

**Fix.** For 500 ms before the bounces begin, the host answers with the flag of a warm-up, which makes queriers of 0.3.0 too prefer the standby.
A querier that was idle meanwhile missed that, so the host also sends an empty reply with the flag to each host that has a session with it.

**Cost.** A node takes 500 ms longer to stop, and sends one message to each querier. The misses were not measured again.

**The limit.** A crash sends nothing, so a question that leaves before any sign of it has arrived goes to the dead host, and costs a bounce or a timeout.
Only asking every host of a prover each time would avoid that, and it would charge each budget twice. A stopping relay tells all its links,
so a question for it returns from the querier's own relay, without crossing to the other site.

**Tests.** `HostTransportTest.stoppingHostAsksForItsStandbyWhileItStillReplies` and `IdleQuerierTest`.
