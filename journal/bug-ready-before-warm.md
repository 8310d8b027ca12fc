# A node reported itself ready about 20 s before it could meet deadlines, and drew routers from a warm standby

[small-node.md](small-node.md#ready-in-5-s) recorded it for 2 cores, and a model's promise check saw a restarted host miss up to 3,735 updates.

**Cause.** To meet a goal of 5 s, a node of up to 16 networks was ready 4.4 s after its start, with its warm-up still running.

**Fix.** That goal is withdrawn. Readiness, and with it `status --wait`, the stream's serving flag and the preference of queriers, waits for the end of the warm-up.
Requests are still answered before that. Heavy traffic ends the private load, and the node is then ready once the compiler is idle.

**Cost.** A start takes up to `warm_up_seconds`, by default 25 s. The misses were not measured again.

**Sessions.** Readiness also preceded the sessions with other hosts, which were derived at 160 a second, so a full table's first questions queued behind thousands of
key agreements. A host now derives them all before its warm-up, unless most of its sample of hosts is silent. That takes one agreement for each host, and no message. Each prover still derives its
end at the first message, which is one agreement and no round trip. Waiting for all replies was rejected: 40,000 hosts would take 250 s.

**Tests.** `WarmUpTest.endsBeforeTheHostIsReadyAndLeavesNoTraceInItOrItsLog` and `SessionReadinessTest`.
