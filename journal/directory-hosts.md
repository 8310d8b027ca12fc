# Hosts, routes and relays in the directory

**Problem.** Relays and standbys need more from the directory: three hosts for a network, a fenced committer, and a route that each
host replaces at every start. Logs of version 1 must replay to the same chain head.

**The fence and old logs.** A version 1 commit cites no fence, and may follow a move. Raising the fence at every binding would fail
the audit of such a log. So the old binding keeps its encoding and never raises the fence, a commit at fence 0 keeps the old
encoding, and the old binding is refused once a network has a standby or a fence. `VersionOneTest` replays files that 0.1.0 wrote.

**Whose route it is.** A member could bind itself to another's host key and then sign that host's route.

1. *A second signature, by the host's TLS key.* An audit could check it. It adds the public key and a signature to each binding, and
   a second signature scheme to the log.
2. *Accept a binding or a route only over that host's own TLS session.* No bytes, and replicas are already trusted. Chosen.

**A route belongs to the host, not to its networks.** A host of 10,000 networks publishes one command of 82 bytes. It has a revision of
its own, so it neither conflicts with the networks' commands nor counts against their 1,024 changes. A mirror copies one array of
references for a sync with routes, and shares every column of the networks.

**Takeover cites the epoch and the security sequence number.** With the fence alone, a commit between the standby's sync and its
takeover would leave a committer that cannot open the current root.

**The security sequence number after a readmission.** It starts again at 0, or a new node would be behind for ever. That allowed a
replay of the first change of the earlier admission. The command now needs a committer, whose binding has raised the fence.
