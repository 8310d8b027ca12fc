# Open bugs that models found in 0.6.0

Three models that wrote none of the product tested commit 09f103b8: the core, the connectors and the operator's tools. Each script showed its bug in at least two runs, and passed with `--control`, which omits the trigger.
Those that are fixed have their own files; the rest follow. The README lists all open bugs; the docstrings of the other scripts describe theirs.

Run a script from the root of a built checkout, as root: `python3 known-issues/scripts/SCRIPT`. It exits with 1 if the bug shows, and with 2 if its set-up fails.
A "shared host" has several networks, which `backup --as` and `restore --move` have put there. "By reading" and "by the code" mark what was not run.
After a fix, delete the bug's script, its lines in `cases.txt`, its row in the README and its section here.

## The core

### After `guess_limit` is raised from 0 in `node.toml`, the commands of a stopped node fail

- **Script:** `history/stopped_node_command_needs_relay.py [--control]`, 80 s.
- **Kind:** broken promise. **Promise:** recovery.md: `rotate` and `standby` need "no running node".
- **Trigger:** the operator stops a sealing network's node, changes `guess_limit` from 0 to 32, and runs a command before the start. Nothing else is down.
- **Expected:** success. **Got:** `rotate credential`, `rotate keys`, `recovery-key create` and `standby add` exit with 1 and "the change needs a new sealed epoch; nothing has changed", also when repeated. The message names neither the setting nor a remedy.
- **Repeated:** 2 of 2. **Control** (no edit): all five commands succeed.
- **Cause:** `RecordSession.openAsHost` writes the file's limits with the command (`WriteDraft.addOwnEntry`). They switch on lookup tokens, which needs an epoch whose bundle must reach a relay, and a command has none (`ViewCollector.publishBundle`). These commands are not forced.

### A step back of the clock makes a host accept retired link tokens again

- **Script:** `history/clock_behind_revives_tokens.py [--control]`, 80 s. It needs libfaketime.
- **Kind:** security, wrong answer. **Promise:** the previous token key works only during its overlap.
- **Trigger:** a network with `guess_limit = 0` rotates its tokens with an overlap of 5 s. After the overlap it commits an epoch, and refuses an old token. Its host's clock then steps back ten minutes.
- **Expected:** old tokens stay refused. **Got:** the host answers a question with one, and the route is `valid`.
- **Repeated:** 2 of 2. **Control** (no step): refused.
- **Cause:** no write removes `previous_token_key` after its overlap, and `Budget.isInOverlap` reads only the wall clock. A machine that boots with an early date should therefore revive it at any later time.

### Changes of large records exhaust the replicas' heap

- **Script:** `history/large_records_exhaust_replica_heap.py [--control]`, 80 to 220 s. A model found it while testing 822e6b3a.
- **Kind:** crash, without a fault. **Promise:** the log stays available under writes within its limits. log.md states no heap for a replica.
- **Trigger:** two networks with 80,000 customers each change a setting repeatedly. Each replica has a heap of 384 MiB; larger ones were not tried.
- **Got:** one or two of three replicas exit with `OutOfMemoryError` after about 350 acknowledged changes. With one replica down, the leader does after about 330, and on 0.5.0 after 265.
- **Repeated:** 3 of 3, and 2 of 2 with a replica down. **Control** (100 customers): 701 changes without an exit.
- **Cause** (inferred, without a heap dump): a snapshot is due after 48 MiB, but MicroRaft keeps up to a tenth of `commitCountToTakeSnapshot`, 819 entries, behind it, whatever their length. Records of 1 MiB would need 0.8 GiB or more.

### The check of a policy change passes a mistaken peer or customer while a router has no session

- **Script:** `node/gate_passes_without_table.py [--control]`. A model found it while testing 9fb8aa83; 0.5.0 has it too.
- **Kind:** wrong answer. **Promise:** a change that would cut the network off needs `--force`.
- **Trigger:** the router's session is down, as after each restart of the node, and a new provider is listed as a peer. Its routes have no role.
- **Expected:** 409. **Got:** 200, and all its 100 routes are leaks when the session returns.
- **Repeated:** 2 of 2. **Control** (the session stays): refused.
- **Cause:** `ChangeCheck.findRefusal` tests routers without a session only for a dropped provider. Testing them for every new peer or customer was not tried: it would refuse those of a network whose routers are configured but not yet connected,
  and for good where an address has only a verdict session. A fix must tell a router that has sent a table from one that never has, also across a restart.

## The connectors

### With two routers, the limit keeps a large leak in use although every prefix has a valid route

- **Script:** `filters/limit_ignores_other_router.py [--same-router] [--kind bird3] [--trigger outage] [--count 200000]`, 130 s.
- Wrong answer; the limit keeps a leak only if its prefixes would have no route. Plain use, without a fault.
- Trigger: two routers with iBGP. A customer leaks over 25,000 prefixes at the first, and a provider announces all of them, at either router.
  The leak is in use for a while: the mode changes from `report-only` to `enforce`, or the node was down for 35 s.
- Expected: the leak is rejected, since no prefix becomes unreachable. Got: all 30,000 (or 200,000) stay in use as `over_limit` and `not_in_filter`. `status` says that they would have no route.
- Repeated on FRR 2 of 2 times, and 2 of 2 with `--same-router`. With 200,000 prefixes: once on FRR after an outage, and 2 of 2 on BIRD 3 (one in part, probably because BIRD 3 missed a change of the facts).
  It is a race: 30,000 prefixes after an outage or a restart, and a newly arriving leak of 30,000 or 100,000, were rejected. The control has no iBGP session.
- Cause: `CandidateInspector` and `PeerInspector.hasOtherRoute` search only one router's table. iBGP sends only the best route, so while the leak is best, one router sees nothing else.
  `NetworkFilter.pollInspections` releases that router's prefixes for the whole network, which keeps the leak best. Rejections over BGP ask `NetworkRouters`; filters do not.

### While the index of leaks is full, import filters deny no new leak

- **Script:** `filters/full_index_hides_leak.py`, 130 s.
- Wrong answer; leaks.md: past the limit, "Routes are rejected, but not listed".
- Trigger: a customer leaks 1,000,000 prefixes to a node with a heap of 512 MiB, whose index holds about 840,000. They are denied, but stay in the router's table and so in the index. A peer then leaks one prefix.
- Expected: it is denied. Got: it is installed and announced 45 s later, although the node proves it. The only warning says that routes "are not listed".
- Repeated 2 of 2 times. The control leaks 200,000. By reading, the threshold grows with the heap, and each router's copy of a leak counts.
- Cause: `LeakGroups.collectGroups` takes facts only from indexed routes, and `LeakIndex.addLeak` indexes none past the limit, not even the first of a new link.
  By reading, an unindexed exempt route is not kept either, and OpenBGPD denies no unindexed prefix.

### A reset of the router's session to the node denies exempt routes and those over the limit

- **Script:** `filters/session_reset_denies_kept_route.py [--limit] [--trigger pause]`, 110 s.
- Wrong answer; exempt routes and those over the limit stay in use. An ordinary fault.
- Trigger: `birdc restart hopproof`, or a pause of the node for 35 s, while a fact also covers routes that are exempt or over the limit.
- Expected: those stay in use. Got: the exempt route, or all 30,000 prefixes without another route, are withdrawn from the neighbors for 1 to 4 s, until the node has the table again. By reading, up to 23 s.
- Repeated 2 of 2 times with the exemption, and 3 of 3 with `--limit` (BIRD 3, BIRD 2, and the pause). It did not show after SIGTERM, nor in two attempts on FRR.
- Cause: `FactTable.setLeaks` forgets kept groups at once, while their pattern lasts 23 s more. A pattern that was withheld for the limit even becomes active.

### Over BMP, the network's own default route does not count as a covering route

- **Script:** `filters/bmp_ignores_internal_default.py [--kind frr10]`, 90 s.
- Wrong answer; routers.md, on the limit: a prefix with "a covering one, such as a default route, does not count". Plain use, without a fault.
- Trigger: FRR has a default route that another router of the network originates over iBGP. A customer leaks 30,000 prefixes.
- Expected: rejected, as on BIRD 3 (`--kind bird3`). Got: all 30,000 stay in the kernel as `over_limit`.
- Repeated 2 of 2 times, on FRR 8 and 10. The control gives the default route the provider's ASN.
- `filtering/frr.conf` has since moved to BGP, so the script configures BMP itself.
- Cause: `MessageHandler.prepareRoute` treats an internal route with an empty path as a withdrawal, so `PeerInspector.hasOtherRoute` cannot find it.

### The watcher reloads while FRR is still applying the filter

- **Script:** `filters/reload_during_slow_refresh.py [--kind frr10]`, 80 s. Its provider delays the refresh by 30 s, so that the result does not depend on the machine.
- A needless load, without a fault. It came with the [repair of filters](filter-repair.md), which stays: without that, a router that has lost its filter uses leaks until the filter next changes.
- Trigger: FRR 10 has a provider's 1,000,000 routes, and one leak after them. The refresh takes over 10 s.
- Expected: one load. Got: two, so the provider sends its table twice. The leak is rejected after 17 to 19 s, as in 0.5.0 (18 s).
- Repeated 2 of 2 times on a busy machine. FRR 8 took 8 s and had one load, like the control with 1,000 routes.
- Cause: `ReloadSchedule` sees progress only in the number of mismatches, which stays 1 until the refresh reaches the leak. No fix was tried; a first delay that grows with the router's table is the likely one.

### FRR keeps the BMP target of 0.5.0, and with it the crash, until the operator removes it

- **Script:** `filters/frr_bmp_large_update.py [--kind frr10]`, 60 s.
- Trigger: the new `filtering/frr.conf` is loaded over that of 0.5.0, without the changelog's `no bmp targets hopproof`. A neighbor sends an UPDATE of 65,535 bytes.
- Got: each leak is listed twice, nothing warns, and `bgpd` aborts by a bug of its own, on FRR 8 and 10. After the changelog's command, both list the leak once and survive.
- The file cannot have that command: without `-M bmp`, which it no longer needs, `vtysh -f` then exits with 2 on both releases. The file's header gives the command.
- Seen once beside it: on FRR 8, a second load of the file exits with 13, at `graceful-restart-disable`.

### The RTR marker of a fresh log lists AS 0 beside another provider

- **Script:** `filters/rtr_marker_lists_as0.py`, 20 s.
- draft-ietf-sidrops-8210bis (section 5.12) tells a router to answer such a record with an error. BIRD 3.1.8 and 3.4.1 accept it.
- Another marker [gave wrong answers beside 0.5.0](bug-rtr-marker-upgrade.md). A fix needs two releases: first a `bird-rtr.conf` that accepts both markers, and later nodes that send the new one.

## The operator's tools

### A forced recovery that loses a listing leaves a provider unprovable for up to 7 days, and drops the claim for good

- **Script:** `record/forced_recovery_drops_provider.py`
- Promise. recovery.md: the host "restores that record whole"; log.md's steps end with repeating the listings.
- Trigger: the log loses a listing and the change that names that ASN as a provider. The running host restores its record before the operator can repeat the listing.
- Got: after all steps, the provider's hop is `unknown` (was `valid`), and unlisted ASNs are no longer `not_provider`. `status` warns only of the claim. The steps do not mention `policy reset-claim`. A host that starts after the listing (the control) loses nothing.
- Cause: `EpochPlanner.planEpoch` commits over the shortened directory and suspends the claim. A listing causes no epoch.

### A restore from the recovery key silently ends `open_peerings`

- **Script:** `record/recovery_key_closes_peerings.py`
- Promise. recovery.md: "other networks notice nothing". Its "stricter of each" contradicts that, and is documented only for a laxer `[budget]`.
- Trigger: two peers have `open_peerings = true` in `node.toml`. One follows the manual's steps for the recovery key.
- Got: routes over the peering go from `valid` to `peering_unconfirmed`. Neither `restore` nor `status` warns. By the code, a raised `guess_limit` falls to 32 too.
- Cause: `RestoreCommand.prepareConfig` writes defaults that the operator never chose, and `tightenLimits` warns only if the file changes.

### A shared host is unhealthy for good after a network has left it

- **Script:** `record/departed_network_fails_health.py`
- Promise. A network can leave a host without harm to its others, and `status --wait` is a step of every upgrade.
- Trigger: `backup --as` and `restore --move` elsewhere. The old host restarts and runs `move`.
- Got: `/health` returns 503, and `status --wait` of the remaining network exits with 1 and advises taking the other back. No command removes a network from a host.
- Cause: `access.json` keeps the entry, and each network that is not `ready` is a problem of the host.

### `restore --move` of an earlier backup takes back a network that has left

- **Script:** `record/old_backup_takes_departed_network.py`. It is what remains of [a fixed bug](bug-restore-takes-departed-network.md), and was run once with and once without its trigger.
- Lost access, outage. Promise: a move leaves alone the networks that have left the host.
- Trigger: a shared host's backup holds a network that has left, and a recovery key that opens it. It was taken before the departure, or by reading without the log or by 0.5.0. The other networks have since removed its host key too, as by `move`.
- Got: the departed network's own host is `moved`. The control takes the backup after the departure.
- Cause: `HostRestore.restoreNetworks` recognizes a departed network only while another lists the host key. By reading, `move` with a damaged host key does the same if `recovery.key` opens that network.

### A damaged block of history stops a readmission

- **Script:** `record/damaged_block_stops_readmission.py`, 3 of 3 runs.
- A regression of [the refusal of replaced keys](bug-readmission-with-replaced-keys.md), which stays because that bug deleted a record.
- Trigger: every replica has the same damaged block, and a revoked network is admitted with its present keys.
- Got: "no replica has block N". The message names `--allow-replaced-keys`, which works (`ReadmissionTest`).
- Cause: the directory keeps no key of a revoked network, so `KeyHistory` reads every block. Skipping one could miss a rotation. Reading only from the network's last change of keys would narrow it.

## The core: histories that held

A recorder, which is not in the repository, ran changes of policies, ASPA records, listings, shapes, claims, sealing and keys, revocations, `standby add` and `remove`, restores, moves and `log replace`, under kills, stops, pauses, partitions and clock steps.
Routes crossed members, listed non-members and unlisted ASNs. It checked each result against its citations, and after each round all watched routes against an oracle. Removed hosts kept getting requests.

- Three histories had 157 attempted operations, 62 faults, 288,936 results and 62 checkpoints, and no violation by the product. The machine's load was 30 to 130, so latency was not checked.
- In the first, one rule fired on ASPA answers from before the members' first commitments, which are permitted. The routers now start later.
- The third ended early: a new host had not written `admission.json` 60 s after a `rotate keys` beside its start. Its log was not kept; that led to `command_blocks_node_start.py`.
- One run of an earlier recorder, which adds holds, budgets, tokens and the stream, had no violation. Replacing all three replicas at once, with one host that reached only relays, and then restarting everything with empty caches, also held.
- The new checker has no self-test with planted errors.
- **Not covered:** all rates, deadlines and limits, traffic privacy, lying relays or members, forced recoveries, upgrades, hosts of several networks, ASPA downloads and expiry, routers, reports, inputs and packaging.

## The core: leads

From the code.

- A running node with a `guess_limit` raised from 0 and no relay should fail every change, also a block or `report-only`, since each write then needs the epoch.
- A host that restarts with a stricter `[budget]`, and reaches only relays, should answer under the laxer limits of its record.
- `move`, and `standby remove` of the strictest host, loosen the network's limits without a warning.
- `move` on a host of several networks deletes the host key that a revoked network's record still lists, so that network needs its recovery key after a readmission.
- A repeated `recovery-key create` overwrites the pending file of an attempt that may have taken effect.
- Whether a damaged length in `history.log` hides later blocks from `force-recovery` was not tried.

## The connectors: leads

- Random runs had 120 evidence files for 124 incidents. `EvidenceArchive.trySave` gives up if its example is unlisted for a moment, as when a router announces it again with the tag. The cause was not checked.
- By reading: that new announcement also gives a `leak_end` without `may_still_leak`, and can drop a kept route for a moment.
- By reading: a BMP Peer Down during a graceful restart ends an incident and removes covering routes, while the router still uses them.
- By reading: a static default route reaches the node over neither protocol, so it does not count for the limit.
- By reading: the watcher's request timeout of 3 s includes 1 s of waiting and the formatting, which a large OpenBGPD filter on a small node may exceed.
- Not run: the stream protocol, the HTTP batch, the webhook, ASPA over HTTP, GoBGP, and route servers. All but the first and the last were read.

## The connectors: what held

- 25 rounds of random routes, policy changes and ASPA files on BIRD 2, BIRD 3, FRR 8 and FRR 10, with and without a standby, and 8 shorter ones: after kills and pauses of nodes and the log, kills of relays and routers,
  and session resets, kernel tables, announcements and listed leaks matched an independent model. `audit` failed none of 361 saved results.
- `verify` read the real text, JSON and MRT output of both BIRDs, both FRRs and OpenBGPD 7.7 without a wrong prefix or path.

## The operator's tools: what held

- `move`, `rotate all`, `recovery-key create`, `standby join` and a plain `restore` on a host of two networks, killed before each of their renames (26 points) and repeated: each repetition succeeded.
- `log replace`, its undoing, and a replacement at the same address. A `force-recovery` that was killed on two replicas and repeated on one lost nothing, and `audit` passed on all three.
- On a host of three networks: revoking and readmitting one, `rotate keys --as`, `rotate all --as` and a departure left the others' answers right, and one network's credential could not read another's policy.

## The operator's tools: leads

- A shared host writes no `admission.json` for its further networks. After `rotate keys --as`, only the original file exists, so a readmission has only [replaced keys](bug-readmission-with-replaced-keys.md).
- Killed commands leave `.NAME*.tmp` files with keys and credentials, which nothing deletes (seen). A killed `recovery-key create` leaves a working key in `.recovery.key.pending`, of which `status` does not warn.
- If one network of a shared host is in `conflict`, `move` and `recovery-key create` apply to the others and exit with 1, with the new key only in the pending file.
- `restore --input` of one network on a shared host advises `hopproof move`, which drops the standbys of all the others.
- `move` on a shared host skips a revoked network and deletes the only host key that its record lists.
- A backup right after `move` has no usable cached record, since the cache is encrypted for the replaced key.
- Not run: the loss of unsynced writes (`log export` does not sync its file), the relays' commands, and the upgrade from 0.4.0.

## A returned client's incident stays `unknown`

- Script: `node/returned_client_stays_unknown.py`. It is a regression: 0.5.0 ends the incident.
- Trigger: a stream client loses its connection with a leak, reconnects, announces and withdraws the leak, and disconnects 1 s later.
- Cause: `IncidentClients.addRoute` keeps the client lost until a scan of about 3 s has finished while it is connected. [That fix](bug-returned-leak-ends-incident.md) stays, since the bug before it ended an incident whose leak was in use.
- Seen beside it, once: a forced `tokens rotate --overlap 0` took 1.4 s behind two changes that waited for a relay.

## Leads from testing the fixes

Models noted these at 822e6b3a (the log) and c73243a4 (the rest). They were not checked again after later fixes.

The log:

- A link of 1 Mbit/s with a queue of 1 s and an MTU of 16,000 had five elections in 85 s, although log.md says that the leader stays. No change failed. One run.
- By reading: a rotation with another overlap counts as a repetition if it ends within an hour of the running one, such as `1d` six days after `7d`.
- By reading: a relay without the log keeps three bundles ahead for good, and only a host's offer displaces one. A relay that is not the host's would miss the fourth epoch.
- By reading: a leader hands over to followers of 0.5.0 whose disks are as slow, since they report no fault.
- Not run: snapshot transfers between 0.5.0 and 0.6.0, the WAL's damage check and the handover.

Holds and clients:

- In 1 of 12 runs, a proven leak had not become `held` 60 s after both hosts of a `FailoverClient` were cut off. Its state was not recorded; the route often moves between the hosts just then.
- A `FailoverClient` with one host reports a repeated leak as `timeout` or `overloaded` without `leak_held`, until the node's verdict follows (seen).
- By reading: `Repeater` does not track lapses, so moving a lapsed route ends its incident at the first host.
- By reading: `MarkedRoutes` briefly reports `leak_held` with `rejection_hold_seconds = 0`.
- By reading: the relay survey would prefer a near relay that hangs but accepts connections.

Routers, by reading:

- The cross product of kept prefixes and first ASNs in generated filters is a mismatch that no reload repairs.
- `ReloadSchedule.reloadedCount` is a high-water mark, so a real mismatch beside a shrunken permanent one can wait 15 minutes.
- One unreadable profile keeps the watcher from rereading the others after a rotation.
- FRR's own `network 0.0.0.0/0` or aggregate reaches the node, and may switch off the limit of unrouted prefixes, even if it is a discard route.
- Not run: a rotation on a real watcher, reports, route servers on BIRD and OpenBGPD, asdot and AS4_PATH.

Memory and the check of a policy change, at 56dc5612:

- A BMP flood of distinct paths into a heap of 96 MiB once ended in `OutOfMemoryError`. It was not repeated, nor run on 0.5.0. With 256 MiB the session was closed cleanly.
- A route without tokens through a member with `guess_limit = 0` keeps a correct new customer refused with "try again when it does". A retry cannot help, and the message names no member.
- By reading: a router address with only a verdict session is `ABSENT` for good, which blocks every removal of a provider. A stream client's loading table is not detected.
- By reading: the check misses a stream client's routes past the limit of watched routes, and for a new peer or customer also a router's.

Restores, at 820d0b75 and by reading:

- After a forced recovery, the `move` that a shared host's restore advises makes a withheld network's later cached record undecryptable. So does `move --as` on a host of one network.
- `restore --move` with a recovery key drops the other hosts in `commitment_lost`, which `move` refuses.
- One unreadable `recovery-ASN.key` fails `backup` and `restore`.
- `HostRestore.adoptPendingKey` writes as a host before the limits are tightened, so it may loosen them.

## A revoked host stays `starting`

A model saw it in 2 of 2 runs while it fixed the readmission, with one replica and a relay. Its script is `record/revoked_host_stays_starting.py`. A revoked host that has rotated its keys restarts into `starting` ("the log is unavailable") instead of `access_denied`, and is ready after the admission.
By reading, `ReplicaCaller.Request.handleFailure` ends a call without `isRetried` after one failure for each replica, before each signer is denied.
