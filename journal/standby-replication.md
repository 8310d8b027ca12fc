# Keeping a network's hosts in step

## Problem

A network had one host. With a hub's host down, about 40% of new paths were Unknown, and an upgrade was such an outage.
A copy of an old disk also undid token rotations, blocks and lower limits, because only roots were in the log.

Up to three hosts must answer from the same tree and secrets, take changes while one is dead, and recover a lost disk.
With two hosts there is no majority, so they cannot run a consensus of their own.

## Options

These were compared by reasoning; only the chosen one was built.

| Option | Why not |
|---|---|
| Raft among a network's hosts | Two hosts stop when either dies, which is the case to survive |
| Encrypted state in the log | A hub's policy is tens of kilobytes for every mirror to fetch, and its size and timing are public |
| A primary that ships a journal, and standbys that forward commands | Needs positions, truncation, a snapshot path for empty disks, and a wire form of every command. A takeover is still needed for a dead primary |
| **Whole-state copies, with the log as the arbiter** | Chosen |

A network's state is small and changes rarely, so each message carries all of it. The receiver keeps the commitment whose
root the log holds and the secrets whose sequence number the log holds. A first copy, a repeated one, an old one and the
catch-up of an empty disk are then the same code.

A change at a standby is always a takeover. That costs one more append, and saves forwarding and a failure detector: the
path for a dead committer is the one that every change at a standby takes.

## Details that each fix a fault

- **The sequence number has a random low half.** With a plain counter, a disk copied while change 5 was pending passes for
  current after a different change 5.
- **A takeover voids pending changes.** Rolling them forward looked simpler. But a host could then append, weeks later, a
  change that had timed out and that its operator had seen not to take effect.
- **Customers stay out of the log.** One sequence number for all state was the first plan. A provider's number would then
  rise together with its new customer's epoch, and show the link to every reader of the log. They are a last-writer-wins
  map for each ASN, so both sides of a partition keep their edits.
- **The committer's thread never waits for a partner.** Two lab hosts are each other's standbys, and would deadlock until
  the timeout. A pending change waits as a state of its network.
- **A host reads its partner's copy of its ledger before it sends its own.** Otherwise an empty disk overwrites the only
  good copy.
- **A reset clears a lost ledger only if it is later than the loss.** Catching up to an old `budget reset` would refill
  what was spent after it.
- **Partners are in the secrets, not in the directory.** If the directory named whom to fetch from, any member could list
  another's host as its standby and have it load a foreign network and its credentials.
- **The sender reads the log's height after the state.** The first version read it before. A receiver at that height
  could then ignore a pending commitment as being from the future, and still confirm it.

## Committing again after the directory grows

A subject with no leaf is unproven, so trees must follow the directory. Committing only when the policy names a new ASN
would publish who its neighbors are. Each network therefore waits 30 s plus a random time of up to 0.5 s for each member.
That is two commits a second in any federation, and 5.6 hours at 40,000 members. A fixed window of hours would leave a
federation of ten networks with Unknown verdicts for no gain.

## Backups

A prompt for a passphrase would break unattended backups, and a key beside the backup protects nothing. The default is a
random passphrase beside the configuration, which the operator copies once. The price is that a backup is useless to an
operator who ignores that message and loses the disk.

## Budget resets

A reset first raised the security sequence number like every other change of the budget's state. So the `budget reset` that a
restore asks for made every backup `secrets_outdated`, although a reset closes nothing. Now the hosts merge the later reset
time, as they merge customers. That keeps G3: a copy that lacks a reset refills less, a ledger applies each reset time once, and
a lost ledger ignores resets from before its loss.
