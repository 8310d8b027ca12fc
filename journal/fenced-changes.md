# One fenced value for each change, and one bundle for each root

Version 0.2.0 saved a change's customers apart from its tree, acknowledged a repeated policy with no fence, read the epoch
at completion, and answered from a tree that a takeover could void. The options below were compared by argument, not measured.

| Decision | Rejected option, and why |
|---|---|
| A standby has the committer order a change that keeps the epoch, and takes over only to repeat the policy | Always taking over shows every change of customers in the log. Never taking over fences nothing |
| Customer edits stay per ASN, ordered by fence; a replacement voids earlier edits | One versioned list loses an acknowledged, unreplicated customer when the other host edits |
| A host with partners answers from a tree only once it has seen the root in the log | A confirmed copy does not prevent a takeover |
| The sealing choice is stored in the commitment | A key in `node.toml` can differ between hosts, and has no acknowledgement |
| Every sealing network commits again after 3.5 to 7 days | A timer that starts at a new customer shows that there is one |
| The process id names the replication version | Version 0.2.0 rejects any new field |

## A change of customers on a standby that cannot ask its committer

The first design took over whenever forwarding failed, and the test of the log's height was dropped to let that pass. But only the log
can fence an unreachable committer, so such a change cannot be both fenced and invisible.

| Option | Result |
|---|---|
| Take over | The log dates the change, next to the customer's new epoch |
| Save it and merge later, as 0.2.0 did | The committer's unacknowledged tree can replace it |
| Take over whenever the committer is down, with or without a change | Independent of the change, but every outage then costs a log entry for each network, and voids changes in progress |
| Refuse, and say how to go on (chosen) | The committer, or a removal of it, still takes the change |

A lost reply to a forwarded change now fails as indeterminate. Evaluating it again after a takeover could apply it twice.

## Unacknowledged changes that the log cannot void

| Fault | Fix | What remains |
|---|---|---|
| A committer saved a change of customers, waited 1 to 2 s for its standby, and died. A later edit on the standby did not void it | It probes the other hosts first, and saves after the wait | A link that fails between the probe and the copy, or a crash between the write and the reply. Closing that needs every host for each change of customers |
| A forwarded change could arrive after a later edit that changed no customer | Every change raises the version of the network's own ASN | Nothing known |
| A committer on an old disk took its forgotten change back from the standby, and appended it over a later acknowledgement | A committer adopts no pending change. If the old append still lands, the standby sends the tree | That late append. The log has no command with which a committer raises its own fence, and replicas of 0.2.0 would reject one |
| `rotate all` returned when the secrets were logged, while the old bundle was current | The node deletes the queued request only after the new epoch, and the command waits for that | Nothing known |

With these four fixes reverted, the test of each fails. An extra round trip between the hosts is the cost; it was not measured.
