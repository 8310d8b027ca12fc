# One fenced value for each change, and one bundle for each root

Version 0.2.0 saved a change's customers apart from its tree, acknowledged a repeated policy with no fence, read the epoch
at completion, and answered from a tree that a takeover could void. The options below were compared by argument, not measured.

| Decision | Rejected option, and why |
|---|---|
| A standby has the committer order a change that keeps the epoch, and takes over only if that fails | Always taking over shows every change of customers in the log. Never taking over fences nothing |
| Customer edits stay per ASN, ordered by fence; a replacement voids earlier edits | One versioned list loses an acknowledged, unreplicated customer when the other host edits |
| A host with partners answers from a tree only once it has seen the root in the log | A confirmed copy does not prevent a takeover |
| The sealing choice is stored in the commitment | A key in `node.toml` can differ between hosts, and has no acknowledgement |
| Every sealing network commits again after 3.5 to 7 days | A timer that starts at a new customer shows that there is one |
| The process id names the replication version | Version 0.2.0 rejects any new field |
