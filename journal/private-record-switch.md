# What the switch to the private record needs

`prover.state`, `prover.migration` and `budget.SharedLimiter` are complete and tested, and nothing calls them. [private-record.md](private-record.md)
has their design. Do these steps in order; 1 to 3 must land together.

## 1. Run the driver in `ProverGroup`

| Supply | From |
|---|---|
| `NetworkOrigin`s | `AccessFile.listOrigins()`. While `node.db` exists, `OldHost.load(...).listImports(...)` instead; take `DataDirectoryLock` first |
| `CommitmentScheme` | A `TieredTree` of the record, as in `RecordChangeBenchmark`. Keep the tree by root, so that the view does not build it again, and answer from it if a question names that root |
| `Listener.publishBundle` | `NetworkBundles`. It must fail after a timeout |
| `Listener.applyView` | Per network: `SharedLimiter.applyRecord`, `Budget.setState(BudgetState.fromRecord(...))`, the tree of `view.cached()`, credentials, enforcement. Build other hosts' trees off the driver's thread |
| The client's keys | `setHostedKeys` with `States.listKeys` of the cached or first record. A network without either needs only its ASN, as in `createForWriter` |

- Answer only while `StateView.isServable`, and accept credentials while `isCurrent`. In `CONFLICT`, `COMMITMENT_LOST` and before the first record, the
  operator must still authenticate: use `view.cached()`, the first record, or `NetworkImport.readStoredState()`.
- The log's `Commit` has no format or shape yet. Add them in `CommandPlanner.planCommands`; the record's `Commitment` has both. An imported
  record always commits, because its commitment has format 1.
- **The driver has its own sync loop.** Merge it with `LogMirror`, or a host syncs twice and its verifier can lag behind an acknowledged change. After a fork the
  driver starts again from an empty directory; the verifier must then drop its answers.
- One network without a known hash (not admitted, or removed) makes the client send the whole list of queries in each sync. That matters only for a host of thousands.
- Once a network's record lists the host under its own key, write its `AccessFile` entry without a first record. When all have one, move `node.db`, `ledger/` and
  `settings.json` aside: they hold keys that a later rotation should end.

## 2. `Budget`

Replace `Limiter` by `SharedLimiter`, with `CompletableFuture.delayedExecutor` of 1 s. `chargeQuestion` and `getNeighbors` are the same; `countDisclosure`
and `createReport` lose a parameter. The limits are `States.getLimits`. The statuses `ledger_lost` and `ledger_failed` go. Lookup tokens take `first_epoch`
from the bundle's `lookup_entries`.

## 3. Commands

| Command | Change |
|---|---|
| `init`, a lab's provisioning | `States.create`, `PolicyChanges.replacePolicy`, `AccessFile.Network.ofNew`; for a recovery key `AccessFile.generateKey` and `HostChanges.putWriter` |
| `policy set`, `add`, `remove`, `history`, `rollback`; `sealing`; the claim | `PolicyChanges`. `VersionMismatchException` is HTTP 409, `ChangeFailedException` 503, and `--force` is `Change.withForce` |
| `rotate`, `tokens rotate`, `budget` | `AccessChanges`, `Ledgers.resetBudget`. Nothing is queued for a stopped node any more: such a command runs a driver with the host's key |
| `rotate all` | Both credentials, `closeBudget` and `moveNetwork`, joined by `andThen`; before an import, `NetworkImport.withRevocation` |
| `standby add`, `join`, `remove` | `HostChanges.addHost` of a generated key; `replaceHost`, by a driver with that key and no `hostLimits`; `removeHost` |
| `restore`, `move` | `moveNetwork` or `addHost`, by a driver with the recovery key. For an old backup: import it if the register is absent, and else use `WriterKey.deriveRecoveryIdentity` |
| `backup` | The recovery key's `AccessFile` with the configuration, in a new format 5 |
| New: create a recovery key; import at a standby; resolve a conflict | `setRecoveryKey`; `NetworkImport.withTakeover`; `StateDifferences` and `Change.resolveConflict`. Name the commands in `StateStatus` |
| `enforcement` | `EnforcementChanges`. `router` converts `ExemptionRule`, and loses its string keys |
| `status` | `StateView.describeStatus`, `NetworkImport.listWarnings`, `StateDriver.findCacheFailure`, and a warning without a recovery key |

A command that removes its own key and loses the response gets an indeterminate failure. `standby join` must then try the new key.

## 4. Delete

Port each known issue's scenario as a black-box test first.

| Package | Keep |
|---|---|
| `prover` | `AnswerCheck`, `BundleBuilder`, `CommittedPolicy`, `EpochSet`, `KeyDirectory`, `NetworkBundles`, `NetworkHost`, `OpeningQueue`, `QuestionCounters`, `Responder`, `SealingStatus`, `ProverStatus`, `ProverUnavailableException`, and about half of `Prover`, `ProverGroup` and `NetworkTrees` |
| `prover.budget` | `Admission`, `AsnSet`, `Budget`, `BudgetReport`, `BudgetSettings`, `BudgetState` (move `decode` to `migration`), `KeyedHash`, `LinkTokenList`, `SharedLimiter`, `Tokens` |
| `prover.store` | `Access`, `Credentials`, `DataDirectoryLock`, `Provisioning`, and `Backup`'s encryption, which `OldBackup` should then share |
| `prover.replication` | Nothing |

That leaves an estimated 7,300 lines outside `migration`, of which 4,100 are new. The importer needs `CommitmentTree` of format 1, and the directory's ledger
sequence numbers, committer and binding count.

## 5. Measure

What live questions lose while another host builds the tree of a new epoch, and the time of a change with its bundle.
