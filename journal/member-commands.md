# The operator's commands on the private record

A model made these decisions, and wrote the code and its tests. [private-record.md](private-record.md) has the record itself.

## Problem

In 0.4.0 the commands `rotate`, `standby` and `move` left a request in the node's store, and `restore` merged two stores under an undo log.
A backup was a copy of the state, so each change outdated it. With the state at the log, none of that has a purpose, but 0.4.0's command lines had to keep working.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| How a command with `--config` writes | Through the running node's API. It needs the credential that it may be about to replace, and fails on a stopped node | Its own driver with the host's key. Beside a running node it writes under a random name. With the node stopped it takes the lock and the cache, so that it first restores what the log has lost, or imports |
| What a backup holds | Only the recovery key and the configuration, as first designed. `status` tells the operator to remove that key, so later backups would hold no key. And each restore would change the host key that routers pin | The host key, the cached ciphertext, and the recovery key if it is at hand. The common restore then needs no write and no log |
| The host key of a backup is no longer listed | List it again | A new key. It may have been removed because it was stolen |
| Whether `restore` drops the other hosts | Always, or never | Only with `--move`. 0.4.0's `restore` stopped no host either |
| A restore's `[budget]` | Leave it. The host writes its configured limits into the record, so a default `node.toml` would silently loosen them | Tighten the file, as before. On a host of other networks, an override in the same write |
| A killed command | An undo log | Each new secret goes to a hidden `.pending` file before the write, and is renamed after it. `restore` only adds files, and `access.json` last |
| `standby remove --address` | Fingerprints only | The record keeps each host's address as a name, at about 35 bytes a host |
| An old backup of a network without a record | Import it inside the command. If the import must wait for `policy set`, the running node needs the data | Save it decrypted in the data directory, where the node imports it like its own store |
| `rotate credential` returns | At the acknowledgement. The node learns it up to 5 s later, and a script's next request got 401 in between | Once the local node accepts the new credential |
| A change with a credential that another host has just replaced | A sync before each change: one more round trip | The change checks the credential against the record that it is applied to |
| Enforcement without a current record | Report only whenever the lease ends, as in 0.4.0. Held rejections would then end with the log | Keep the last settings while the log is stale. Report only before the first sync, and in a conflict or after a removal |
| `--allow-outdated` at a host with standbys | For any time. A replaced credential could then read the policy at a host that is cut off | For 25 s, which was 0.4.0's rule for credentials. `policy show-stored` needs none |
| `replicated` in reports | Drop it | Always true. Scripts test it |

## What failed

- A write that removes its own key can lose its response: about one `standby join` in ten failed as indeterminate although it had committed. The design had
  named this case, and the first version left it to a repeat of the command. `join` and `move` now read with the new key.
- The first import of a restored backup ignored the ledger on the disk. A backup of format 1 has none, so 0.1.0's fixture came up with its budget spent.
- Without the log, a command waited for two syncs of 6 s, since it asked for one just after the first had begun.

## Limits

- No host knows whether another is up, so `status` and the alerts no longer show a dead standby. Prometheus must scrape each host.
- `restore` without `--move` leaves lost hosts listed, which costs one charge each until `move` or `standby remove`.
- A restored backup of 0.4.0 replaces the customers of an old store beside it, which 0.4.0 merged. `restore` says so.

## The upgrade by hand

A federation of release 0.4.0 on one machine: three replicas, a relay, four members, a standby, and a BIRD with sessions to both hosts. It was upgraded by the manual's steps, the standby before its committer.
BIRD was neither reloaded nor restarted. It used the leak from the stop of both hosts until about 15 s later, which included 6 s in which only the standby ran. Tokens, the metrics credential, profiles and
`node.toml` were unchanged, and an exemption and a block that had been made at the standby were kept. One run, on a loaded machine.

## Next

- A Grafana dashboard with tested queries, and metrics with a label for each router, are not built. The release archive still has the journal, to which the manual links; the Debian package omits it.
- `policy learn-peers` is a command for cron. The node does not learn peers by itself.
