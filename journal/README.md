# Journal

Each file records one [bug](#bugs), or one design decision: the problem, the options with their numbers, and what failed. It describes the code of its time;
the [manual](../docs/README.md) describes the present.

## Commitments and privacy

- [commitment-tree](commitment-tree.md): A Merkle tree of arity 3 with a leaf for every listed ASN. **Superseded** by [commitment-format-2](commitment-format-2.md).
- [peer-claims](peer-claims.md): A peering opens only with pads that a link token releases.
- [charged-quarter](charged-quarter.md): Only a secret quarter of the non-neighbors costs budget.
- [collusion](collusion.md): One limit on wrong guesses, shared by all queriers. Its first benchmark and budget are **superseded** by [charged-quarter](charged-quarter.md).
- [answer-tokens](answer-tokens.md): Only a `provider` answer renews an answer token. Its public subjects and secret limits are **superseded** by [charged-quarter](charged-quarter.md).
- [budget-ledger](budget-ledger.md): A charge waits for the disk and for a checkpoint in the log. **Superseded** by [private-record](private-record.md).
- [customer-cone](customer-cone.md): Answering only the customer cone was rejected.
- [subject-limit](subject-limit.md): A cap on each client's subjects without a token. **Superseded.** The cap was removed, because it let leaks pass.
- [stripped-routes](stripped-routes.md): What the default budget proves on routes without tokens.
- [privacy-review](privacy-review.md): A model's review of the encryption and the guarantees.
- [sealed-answer-review](sealed-answer-review.md): A model's review of sealed answers.
- [commitment-format-2](commitment-format-2.md): A tiered BLAKE3 tree with 378-byte answers: the format, its kernels and candidates, and the steps to wire it in.
- [public-threshold](public-threshold.md): No provider is exempt from the budget. The exemption let one member list providers, and proved no leak. It **supersedes** that part of budget-ledger and bug-public-provider-at-standby.
- [member-reports](member-reports.md): Reports of leaks between members, why a verifier names itself only to its neighbor, and what keeps a report from testing a link.
- [proofs-and-restarts-results](proofs-and-restarts-results.md): Each goal for proof sizes, restarts and lookup tokens, with its measurement.
- [warm-restarts](warm-restarts.md): Saved links and mirror, lookup tokens, and the refresh after a restart.

## Provers and standbys

- [pending-tree](pending-tree.md): A question names the root, so that a standby can answer a new epoch without the log.
- [read-barrier](read-barrier.md): A host catches up with the log and the other hosts before an operator's read. **Superseded** by [private-record](private-record.md).
- [commit-recovery](commit-recovery.md): One thread reconciles the store with the log. **Superseded** by [private-record](private-record.md).
- [standby-replication](standby-replication.md): Up to three hosts share a network's tree and secrets. **Superseded** by [private-record](private-record.md).
- [fenced-changes](fenced-changes.md): Each policy change is one fenced value. **Superseded** by [private-record](private-record.md).
- [in-sync-set](in-sync-set.md): An in-sync set orders the changes of customers that the log must not show. **Superseded** by [private-record](private-record.md).
- [private-record](private-record.md): The host's side of the private record: decisions, the simulation with its planted faults, and the time to acknowledge a change.
- [private-record-switch](private-record-switch.md): How the hosts came to use the record: one sync, forks, unbuilt trees, and the time of a change and of a lab's start.
- [member-commands](member-commands.md): How `backup`, `restore`, `move`, `standby` and `rotate` work on the record.
- [package-under-systemd](package-under-systemd.md): The first run of the Debian package under a real systemd, and why commands refuse root.
- [policy-checks](policy-checks.md): Refusing a change that cuts the network off, the warnings of `status`, and undecided routes.

## The log

- [log-library](log-library.md): MicroRaft, not Ratis.
- [log-recovery](log-recovery.md): A replica with a possibly old disk recovers before it votes. Its recovery at every start is **superseded** by [log-restart](log-restart.md).
- [log-restart](log-restart.md): A marker in memory lets a restarted process rejoin at once.
- [log-replay](log-replay.md): A restarted replica builds one directory for all stored entries.
- [log-fan-out](log-fan-out.md): Only the receiving replica verifies a signature.
- [snapshot-digest](snapshot-digest.md): A second replica confirms a snapshot.
- [directory-hosts](directory-hosts.md): Host slots, fences, routes and relays in the directory.
- [group-commit](group-commit.md): Concurrent commands share a block, under one fair limit; why 100 changes/s took 94 s.
- [registers](registers.md): Each network's encrypted record at the replicas: its store, its digest and what others can learn.
- [log-resume](log-resume.md): 4 of 5 replicas continue after raising their terms; hosts return to their first replica.
- [earlier-releases](earlier-releases.md): Why daemons no longer talk to earlier ones, how they refuse them, and the feature level.
- [head-reads](head-reads.md): Read keys against a TLS tunnel, the simulation, four reconnection storms, and snapshots off the Raft thread.
- [federation-bench](federation-bench.md): 100,000 separate hosts: light hosts, the collapse of a general start and its fixes, and the goals.
- [log-transfers](log-transfers.md): Large messages between replicas.

## Relays and transport

- [scale](scale.md): The runs on 16 to 1,000 machines. Their full mesh is **superseded** by [relays](relays.md).
- [relays](relays.md): Relays carry encrypted messages between hosts.
- [relay-sizing](relay-sizing.md): How many relays 40,000 hosts need, and a comparison with NATS.
- [wide-area](wide-area.md): Distant relays exchange datagrams with parity.
- [graceful-restart](graceful-restart.md): A stopping process completes its questions, and a restarting FRR keeps its routes.
- [bundle-distribution](bundle-distribution.md): Relays pull bundles along a tree.
- [lookup-cost](lookup-cost.md): The roofline of a lookup, and each change by itself.
- [lookup-overload](lookup-overload.md): A busy relay is back pressure.
- [transport-deletions](transport-deletions.md): Which timers and probes were deleted, and at what cost.
- [host-cost](host-cost.md): Batching lowers a question's cost outside the verifier. The verifier's prefetching is **superseded** by [verifier-pipeline](verifier-pipeline.md).
- [relay-bandwidth](relay-bandwidth.md): A relay's shared window, grants and refusals. It replaces the design of lookup-overload.md.
- [relay-failover](relay-failover.md): Replacing silent relays, reports in place of probes, sessions at first use, and the size of the store.
- [pacing](pacing.md): One rule for the poll interval, and why pacing caused none of three missed goals.
- [live-questions](live-questions.md): A trace of where a live question waits, and the physical limit between continents.
- [live-overload](live-overload.md): Why live questions collapsed past the capacity of the relays, and why 500 machines are slower than 59.
- [bytes-and-threads](bytes-and-threads.md): The cost of links, streams, the relay's lookup and the load generator; JVM options that failed.
- [lookup-path](lookup-path.md): The profile of a lookup at host and relay, three small gains, and what remains.
- [answer-index](answer-index.md): The relay's flat index, where bundles could lie, and why results stay inside TLS.
- [relay-machines](relay-machines.md): What limits two relays on their own machines, and the fill of many.
- [client-send-rate](client-send-rate.md): A flood of known paths, and the client's window.
- [repeated-updates](repeated-updates.md): The failover client, its budget, and its cost in an overload.

## The verifier

- [freshness](freshness.md): Only a network's current epoch is used.
- [questioning](questioning.md): Which end of a hop to ask first.
- [overload](overload.md): Requests wait for admission, with a deadline from their arrival. Its postponement of refused routes is **superseded** by [verifier-pipeline](verifier-pipeline.md).
- [verifier-partitions](verifier-partitions.md): One verifier runs on all event loops. Its subject limit and its owners of links are **superseded**.
- [verifier-memory](verifier-memory.md): The memory layout for fewer cache misses.
- [verifier-pipeline](verifier-pipeline.md): The roofline of a sealed answer, and each change by itself. Its decision against a rewrite is **superseded** by [batch-pipeline](batch-pipeline.md).
- [batch-pipeline](batch-pipeline.md): The verifier runs stages over flat arrays, and paths wait on links.
- [sealed-lookups](sealed-lookups.md): A lookup is a state of a link's query.
- [vector-hash](vector-hash.md): Merkle paths are checked in vector lanes.
- [prover-answer-cost](prover-answer-cost.md): The prover is a tenth of a live question.
- [verifier-review](verifier-review.md): What a review and a random test found in the verifier on flat arrays.
- [critical-path](critical-path.md): The gain of each optimization since the baseline.
- [warm-up-rounds](warm-up-rounds.md): A host warms up on a private federation.
- [jit-warm-up](jit-warm-up.md): The JIT options that keep compiled code valid.
- [compiler-options](compiler-options.md): Traps without branch profiles save a tenth of all time; the collector is not the limit; what the first reset still compiles.
- [small-node](small-node.md): The start and the memory of one network on 2 cores.
- [steady-latency](steady-latency.md): Pauses and pacing under a light load, and one fast router.
- [verifier-tables](verifier-tables.md): Overlapping the verifier's cache misses, stored results, 30 bytes a route, idle caches, and why 1.3 µs is out of reach so far.
- [verifier-instructions](verifier-instructions.md): Deciding from the last answer halves the instructions of a cold update; why 1.3 µs is still out of reach.
- [verifier-prefetches](verifier-prefetches.md): All of a host's 6.4 µs a question; prefetches that save 8% of the bookkeeping.
- [reset-burst](reset-burst.md): The first half second of a reset, with twice the questions, sets the highest rate; one probe for each link; a kernel without spills.
- [final-rate](final-rate.md): The highest rate of 0.5.0 against 0.4.0, its last profile, and what stands in the way of each missed goal.
- [host-overload](host-overload.md): Refusal before parsing, fair queues for sessions, and the stream's cost. It replaces the admission rules of overload.md.
- [first-reset](first-reset.md): Rarely run code took the cores of a first reset; thresholds, an overload in the warm-up, and Java 25.
- [fixed-warm-up](fixed-warm-up.md): A warm-up that compiles the same methods on a slow machine.
- [node-start](node-start.md): A warm-up of fixed size, and the JVM's cache.
- [stated-role](stated-role.md): A stated role alone decides `leak_proven`, and `audit` does not trust it.
- [leak-end](leak-end.md): One rule for the end of a leak.

## Routers and interfaces

- [routers-enforcement](routers-enforcement.md): The node returns routes only for a prefix with a leak.
- [routers-topologies](routers-topologies.md): Reflectors, several nodes, BIRD 3 and FRR 10.
- [routers-throughput](routers-throughput.md): A full table through BGP, BMP, HTTP and MRT.
- [stream-protocol](stream-protocol.md): The stream's threads, request ids and overload.
- [stream-memory](stream-memory.md): One memory bound for all stream clients.
- [http-access](http-access.md): TLS, credentials and what needs none.
- [http-batch](http-batch.md): A batch is parsed off the event loop, and spools its input.
- [input-detection](input-detection.md): How ADD-PATH identifiers and table rows are recognized.
- [router-output](router-output.md): A line of router output is read or refused, never skipped.
- [leak-index](leak-index.md): An index of current leaks replaces a ring of results.
- [leak-attribution](leak-attribution.md): The citations show when a policy may be incomplete.
- [held-rejections](held-rejections.md): Rejections outlast a stale log, and a session is marked stale once.
- [incident-states](incident-states.md): An incident ends only when its end was seen.
- [unrouted-limit](unrouted-limit.md): What the limit on unrouted prefixes counts, and what it releases.
- [router-standards](router-standards.md): Each difference of BGP, BMP and enforcement from the standards, changed or kept.
- [standards-review](standards-review.md): Differences from the standards and unsafe defaults: which are fixed, and why the others are not.
- [router-tables](router-tables.md): BGP and BMP decode each set of attributes once; 3,000 sessions; TCP-MD5 and the reload.
- [router-loop](router-loop.md): Strict mode on a second loop; why one session is slower than in 0.4.0, and why BMP was reset at 20,000,000 routes.
- [import-filters](import-filters.md): Facts over RTR and generated filters in place of rejections; what FRR, BIRD and OpenBGPD did.
- [filter-repair](filter-repair.md): The watcher compares the router with its filter.

## Tests and measurements

- [operator-guide](operator-guide.md): A test runs the operator guide word for word.
- [lab-launcher](lab-launcher.md): One launcher for a lab and for many machines.
- [lab-faults](lab-faults.md): Network faults without privileges.
- [fault-history](fault-history.md): A binary record of what clients saw, and its checker.
- [simulation](simulation.md): Real components under faults in virtual time.
- [suite-duration](suite-duration.md): The test suite waits for its modules in turn, not for installation.
- [promise-check](promise-check.md): An independent check of the promises.
- [promise-check-final](promise-check-final.md): The promises of 0.5.0, and their check on its last code.
- [checking-the-record](checking-the-record.md): Black-box tests of the private record, what the promise check found, and which of its rules became weaker.
- [generated-topology](generated-topology.md): The generated graph, its routes and the oracle.
- [benchmark-workloads](benchmark-workloads.md): Workloads and expected verdicts are prepared before a phase.
- [load-generator](load-generator.md): A load generator that is not the bottleneck.
- [adoption](adoption.md): The value of partial adoption is computed, and checked in two labs.
- [performance-0.1.0](performance-0.1.0.md): The figures of release 0.1.0. **Superseded** by [performance-history](performance-history.md).
- [performance-history](performance-history.md): The figures of commit 605fa24. **Superseded** by [performance](../docs/reference/performance.md).
- [performance-0.3.0](performance-0.3.0.md): Release 0.3.0 against 0.2.0 and the first version, and the figures of commits 3e015ca, 896ac7d and 6530279.
- [performance-0.4.0](performance-0.4.0.md): What the fixes of release 0.4.0 cost.
- [performance-0.5.0](performance-0.5.0.md): The highest rate against 0.4.0, and why two relays gained nothing.
- [time-table](time-table.md): Where the time goes on 500 machines, and how each benchmark measures that.
- [time-table-final](time-table-final.md): The release on 500 machines: the ladder, overloads, faults, live questions and five continents.
- [final-figures](final-figures.md): The manual's other cases on the release, beside earlier figures.
- [time-table-federation](time-table-federation.md): The run of 100,000 separate hosts, and the sizing of relays and replicas.
- [time-table-repeats](time-table-repeats.md): The run on 500 machines with repeated updates, live questions and failures.
- [time-table-format-2](time-table-format-2.md): The same runs with format 2, the private record and reads through relays.
- [real-topology](real-topology.md): CAIDA's topology with default settings, and the failure of its largest network.
- [testing-0.5.0](testing-0.5.0.md): What a model that wrote none of the code tried on real processes: what held, what broke, and which tests became less strict.
- [testing-record-and-format-2](testing-record-and-format-2.md): Faults on real processes, a review of format 2 and the reports, and which changed tests are as strict.
- [testing-last-changes](testing-last-changes.md): Why the promise check missed deadlines, a false accusation that its new check of reports found, an upgrade of a running federation, and a review of changed fault tests.
- [testing-relays-holds-and-failover](testing-relays-holds-and-failover.md): Lying relays, holds and saved answers in the promise check, two regressions that only old reproductions found, and a review of reports.
- [open-bugs](open-bugs.md): Open bugs that models found in 0.6.0.
- [changed-tests-0.6.0](changed-tests-0.6.0.md): Existing tests that changed for 0.6.0.

## Bugs

- [abandoned-change-overwrites](bug-abandoned-change-overwrites.md): A change that timed out at a paused host overwrote a later one.
- [acknowledged-epoch-not-repeated](bug-acknowledged-epoch-not-repeated.md): A host that was killed just after acknowledging an epoch did not repeat it after a forced recovery.
- [admission-file-has-retired-keys](bug-admission-file-has-retired-keys.md): `admission.json` kept the retired keys after `rotate keys`, and the documented remedy admitted them again.
- [aggregate-covers-link-local-route](bug-aggregate-covers-link-local-route.md): An `as-set` aggregate without its route map was withdrawn or rejected if it covered a route with the next hop `::` (partly open).
- [aggregate-discloses-tokens](bug-aggregate-discloses-tokens.md): An FRR `as-set` aggregate disclosed the link tokens of every route inside it.
- [aggregate-exceeds-update](bug-aggregate-exceeds-update.md): An FRR `as-set` aggregate over 180 neighbors' routes no longer fit into an UPDATE.
- [aggregate-exemption](bug-aggregate-exemption.md): One leak briefly withdrew an `as-set` aggregate whose own map replaces only its large communities.
- [aggregate-loses-local-as](bug-aggregate-loses-local-as.md): A rejection made FRR announce an aggregate whose own map set `local-AS` (partly open).
- [aggregate-map-added-later](bug-aggregate-map-added-later.md): An `as-set` aggregate keeps its leaks if it gets a map that replaces its communities during a session.
- [aggregate-map-called-last](bug-aggregate-map-called-last.md): Following the advice to call `HOPPROOF-AGGREGATE` last could let one leak withdraw the aggregate.
- [aggregate-warning-order](bug-aggregate-warning-order.md): `status` advised calling `HOPPROOF-AGGREGATE` last, which could announce a `local-AS` aggregate to eBGP neighbors.
- [aggregate-with-cleared-communities](bug-aggregate-with-cleared-communities.md): An `as-set` aggregate whose own map has `set community none` keeps its leaks.
- [aggregate-with-foreign-aggregator](bug-aggregate-with-foreign-aggregator.md): Other routers rejected an aggregate with `HOPPROOF-AGGREGATE` whose AGGREGATOR had another ASN.
- [aggregate-with-own-map](bug-aggregate-with-own-map.md): Leaks stay in use inside an `as-set` aggregate that lacks `HOPPROOF-AGGREGATE`, even if no rejection could withdraw it (open).
- [alerts-miss-conditions](bug-alerts-miss-conditions.md): Two alerts could not fire on their conditions.
- [announcement-lost-at-slow-relay](bug-announcement-lost-at-slow-relay.md): A slow relay waited idle for its last bundles, for up to a minute.
- [answer-token-outlives-key](bug-answer-token-outlives-key.md): An old link token kept proving a peering after its overlap, through an answer token.
- [as-set-aggregate](bug-as-set-aggregate.md): In FRR, rejecting a more specific prefix withdrew the router's whole `as-set` aggregate (partly open).
- [as0-in-table-row](bug-as0-in-table-row.md): A table row whose path has AS 0 second was shortened, and became `valid`.
- [as4-path-first-as](bug-as4-path-first-as.md): A customer passed BIRD's check of the first AS with AS4_PATH.
- [asdot-filter](bug-asdot-filter.md): With asdot, FRR's filter denied exempt routes and missed leaks.
- [aspa-interrupted-download](bug-aspa-interrupted-download.md): One interrupted ASPA download pinned the old records until the validator's tag changed.
- [aspa-record-of-new-member](bug-aspa-record-of-new-member.md): A public ASPA record kept rejecting a new member's route if the same sync also brought a revocation.
- [aspa-unchanged-tag](bug-aspa-unchanged-tag.md): A healthy validator's ASPA records went stale while its payload did not change.
- [audit-ineffective-block](bug-audit-ineffective-block.md): `audit` accepted an appended empty block or a replayed listing, which no replica would store.
- [audit-single-as](bug-audit-single-as.md): `audit` failed true evidence of an observed path of one AS.
- [audit-unproven-claims](bug-audit-unproven-claims.md): `audit` confirmed edited evidence and named an innocent leaker, and failed some true evidence.
- [backlog-livelock](bug-backlog-livelock.md): Three running replicas of five never committed again if one had a backlog of 13 MB on a link of 10 Mbit/s.
- [backup-before-join-stops-enforcement](bug-backup-before-join-stops-enforcement.md): A backup from between `standby add` and the join restores without enforcement, although no host ran 0.3.0.
- [backup-before-standby-refills-budget](bug-backup-before-standby-refills-budget.md): A backup from before `standby add` refilled what the standby had paid.
- [backup-before-upgrade-not-marked-restored](bug-backup-before-upgrade-not-marked-restored.md): A committer's backup of 0.3.0 stayed `catching_up` after `standby remove`, or let earlier customers replace a later policy.
- [backup-omits-enforcement](bug-backup-omits-enforcement.md): Backups omitted the enforcement settings, so a restored report-only node rejected routes.
- [backup-omits-queued-requests](bug-backup-omits-queued-requests.md): A backup omitted queued rotations, so a restore revived the replaced credential.
- [backup-omits-recovery-keys](bug-backup-omits-recovery-keys.md): A shared host's backup omitted `recovery-ASN.key`.
- [backup-omits-replaced-key](bug-backup-omits-replaced-key.md): A backup of an unfinished `move` lacked the key with which the node fetches its standbys' last changes.
- [backup-outdated-by-recommit](bug-backup-outdated-by-recommit.md): A backup stopped restoring the policy once the node had committed again by itself.
- [backup-passphrase-changes](bug-backup-passphrase-changes.md): After a restore, `backup` drew a new passphrase without saying so.
- [behind-host-disables-sealing](bug-behind-host-disables-sealing.md): `policy set` on a host that was only behind turned sealing off and dropped the provider claim.
- [behind-standby-refuses-all-lists](bug-behind-standby-refuses-all-lists.md): With every host behind, a standby refused the policy with all three lists that its status asked for.
- [bird-misses-change-during-check](bug-bird-misses-change-during-check.md): BIRD 3 missed a change of the facts during a check.
- [bird-reused-route-id](bug-bird-reused-route-id.md): BIRD 3.1.8 can keep a rejected leak in the kernel until its next scan, for up to 10 s (open).
- [bird-route-type](bug-bird-route-type.md): BIRD's routes were refused after the route type `prohibited` or `recursive`.
- [blocked-committer](bug-blocked-committer.md): A host whose disk failed or hung ignored blocks, rotations, new epochs and its own removal, while it reported healthy.
- [bmp-community-ends-hold](bug-bmp-community-ends-hold.md): A new community ended a hold over BMP, and a release ended incidents.
- [bmp-confederation-internal-peer](bug-bmp-confederation-internal-peer.md): Over BMP, an iBGP peer in a confederation was taken for a route server.
- [bmp-equal-path](bug-bmp-equal-path.md): Over BMP from GoBGP, a second path with the same AS path ended a leak that the router still had.
- [bmp-half-open-session](bug-bmp-half-open-session.md): After a BMP router's power loss, its old leaks stayed listed.
- [bmp-interface-down](bug-bmp-interface-down.md): Over BMP the leaks of an unnumbered FRR neighbor stayed listed after its link failed.
- [bmp-loc-rib-own-asn](bug-bmp-loc-rib-own-asn.md): Over BMP, every eBGP route of FRR 10.3's Loc-RIB was malformed, and no leak was listed.
- [bmp-local-as](bug-bmp-local-as.md): Over BMP no leak of an FRR neighbor with `local-as` was reported.
- [bmp-missing-path-ids](bug-bmp-missing-path-ids.md): Over BMP, a router that omits ADD-PATH identifiers causes missing and stale leaks (partly open).
- [bmp-parallel-link-down](bug-bmp-parallel-link-down.md): Over BMP, one failed link of three unnumbered parallel ones ended all monitoring of the router.
- [bmp-parallel-links](bug-bmp-parallel-links.md): Over BMP the failure of one unnumbered link ended the leaks of a parallel link.
- [bmp-shared-link-local-address](bug-bmp-shared-link-local-address.md): Over BMP the second of two neighbors with one link-local address got no verdicts.
- [bmp-unmatched-withdrawal](bug-bmp-unmatched-withdrawal.md): Over BMP from GoBGP, the withdrawal of a path that the node never got ends a leak of the first table (open).
- [bounce-at-orderly-stop](bug-bounce-at-orderly-stop.md): An orderly stop of a host left live questions from a distant site undecided.
- [brief-delay-pins-detour](bug-brief-delay-pins-detour.md): One second of delay kept a prover's questions on a slower route for 30 s.
- [bundle-offer-dropped](bug-bundle-offer-dropped.md): After a `move`, `status` reported the bundle on none of its relays, although both held it.
- [cache-growth-exhausts-heap](bug-cache-growth-exhausts-heap.md): One client's announcements ended a node with a small heap in `OutOfMemoryError`.
- [changed-limit-rescales-ledger](bug-changed-limit-rescales-ledger.md): A raised `guess_limit` stayed exhausted, and a lowered one answered past itself.
- [check-ignores-unwatched-routes](bug-check-ignores-unwatched-routes.md): A provider in use could be removed at the limit of watched routes.
- [client-close-in-callback](bug-client-close-in-callback.md): `VerifyClient.close` threw in a future's callback, and no later call stopped the client's thread.
- [client-close-race](bug-client-close-race.md): A `VerifyClient` future never completed if another thread closed the client.
- [client-cross-close](bug-client-cross-close.md): Two `VerifyClient`s whose callbacks closed each other deadlocked.
- [client-denied-session](bug-client-denied-session.md): `VerifyClient` kept a denied session, and refused the valid credential.
- [client-limit-before-handshake](bug-client-limit-before-handshake.md): The Java client ignored its limit of 64 MiB unsent until the TLS handshake had ended.
- [client-rejects-new-fields](bug-client-rejects-new-fields.md): The command line failed against a node of a later version.
- [client-stays-on-forked-replica](bug-client-stays-on-forked-replica.md): A host stayed on a replica that led alone from an old image, although the majority had the log.
- [clock-postpones-refresh](bug-clock-postpones-refresh.md): A commit under a clock that was far ahead postponed the sealing of new customers.
- [closed-loop-stack-overflow](bug-closed-loop-stack-overflow.md): A program that sent from `onResult` never learned that its node had died.
- [command-undoes-refill](bug-command-undoes-refill.md): A command beside a running node took back the budget's refill.
- [concurrent-edits-fail-more-often](bug-concurrent-edits-fail-more-often.md): Most of a burst of policy edits at three hosts failed.
- [concurrent-first-changes](bug-concurrent-first-changes.md): Of two concurrent first changes of a policy, the second erased the list that it omitted.
- [confederation-alternative](bug-confederation-alternative.md): In a confederation, another member's route was returned as the router's own eBGP route.
- [confederation-loop](bug-confederation-loop.md): In a confederation, two routers forwarded a prefix with a leak to each other.
- [confederation-rejection-gap](bug-confederation-rejection-gap.md): In a confederation, a rejection did not wait for the valid route of another member's router.
- [confederation-token-warning](bug-confederation-token-warning.md): A route with an AS_SET raised a false warning of missing link tokens in a confederation.
- [connect-error-cause](bug-connect-error-cause.md): A missing route to the node was reported as `ClosedChannelException`.
- [crash-during-exclusion-stops-third-host](bug-crash-during-exclusion-stops-third-host.md): A committer that died while it excluded one standby stopped the other too.
- [crlf-lookahead](bug-crlf-lookahead.md): A truncated JSON line with CRLF aborted a whole batch, and a valid CRLF file could fail.
- [customer-check-in-reset](bug-customer-check-in-reset.md): A provider's check of its customers sent live questions at the peak of a reset.
- [customers-ordered-by-clock](bug-customers-ordered-by-clock.md): An earlier list of customers from a host whose clock was ahead replaced a later one.
- [cut-link-pins-slow-relay](bug-cut-link-pins-slow-relay.md): One cut link between two relays made every live question time out, although a fast route worked.
- [cut-off-host-keeps-mode](bug-cut-off-host-keeps-mode.md): A host that was cut off from its partners, or could not write, went on enforcing after `report-only`.
- [damaged-cache-blocks-restore](bug-damaged-cache-blocks-restore.md): A damaged cache blocked the restore of a removed host.
- [damaged-history-blocks](bug-damaged-history-blocks.md): One damaged block on each replica, at different heights, lost all later history.
- [damaged-history-index](bug-damaged-history-index.md): `force-recovery` blamed an intact `history.log` for a damaged `history.index`.
- [damaged-incident](bug-damaged-incident.md): One flipped bit in `incidents.db` kept the node from starting.
- [damaged-wal-length](bug-damaged-wal-length.md): `log resume` lost acknowledged changes if a record's length in `raft.wal` was damaged.
- [dampened-alternative](bug-dampened-alternative.md): With FRR's `bgp dampening`, a prefix with a leak uses a suppressed route, even after its withdrawal (open).
- [dead-threads](bug-dead-threads.md): A thread or periodic task that failed stayed dead, often without a log line and with a healthy status.
- [deferred-request-blocks-removal](bug-deferred-request-blocks-removal.md): A deferred request at an excluded standby blocked the removal of its lost committer.
- [denied-leak-captures-next-hop](bug-denied-leak-captures-next-hop.md): In BIRD, a denied leak took the traffic of valid iBGP routes.
- [denied-route-disables-limit](bug-denied-route-disables-limit.md): A denied default route switched off the limit.
- [departed-account-passes-for-current](bug-departed-account-passes-for-current.md): Moving back to a host whose networks had left one after the other refilled the budget of the first.
- [departed-network-blocks-upgrade](bug-departed-network-blocks-upgrade.md): A host that one network had left never finished its upgrade.
- [departed-network-needs-replicas](bug-departed-network-needs-replicas.md): A departed network made a host depend on its own path to the replicas.
- [descriptor-exhaustion](bug-descriptor-exhaustion.md): A few seconds without file descriptors stopped log syncs and replication until a restart.
- [detour-outlasts-its-lead](bug-detour-outlasts-its-lead.md): One second of delay kept a prover's questions for 30 s on a route that was less than 30 ms slower.
- [disclosure-counts-at-each-host](bug-disclosure-counts-at-each-host.md): A neighbor that two hosts disclose counts twice towards `disclosure_limit`.
- [disk-before-upgrade-ignores-exclusions](bug-disk-before-upgrade-ignores-exclusions.md): A committer on a disk from before its upgrade ignored the exclusions since, and stopped the standby that had a later change.
- [distant-backup-relay-retried](bug-distant-backup-relay-retried.md): About 1% of the live questions timed out, without any fault, if a prover's second relay was more distant than its first.
- [dns-time-as-relay-distance](bug-dns-time-as-relay-distance.md): With slow DNS, a host chose its relays at random, failed ones included.
- [dns-timeout-delays-relay-choice](bug-dns-timeout-delays-relay-choice.md): One relay's name that timed out delayed every choice of relays by 8 s.
- [dns-timeouts-block-connections](bug-dns-timeouts-block-connections.md): DNS timeouts of a few relays kept a process from opening any connection.
- [download-never-ends](bug-download-never-ends.md): A relay never got a bundle whose download had once timed out.
- [dual-stack-name](bug-dual-stack-name.md): An IPv6-only machine could not connect to a name that also has an IPv4 address.
- [dump-probe-guesses](bug-dump-probe-guesses.md): `verify` read a dump of one's own router as a collector's, and called its leaks `valid`.
- [dump-without-peer-asns](bug-dump-without-peer-asns.md): A collector's dump with peers of AS 0 gave false leaks.
- [earlier-lost-epoch-replaces-later](bug-earlier-lost-epoch-replaces-later.md): After a failover and a forced recovery, an earlier lost epoch replaced the later one, and kept its customers.
- [earlier-mode-wins](bug-earlier-mode-wins.md): An earlier `enforce` on another host overrode a later acknowledged `report-only`.
- [early-mode-hides-failed-fetch](bug-early-mode-hides-failed-fetch.md): An `enforcement mode` during a `move` hid the failure of the final fetch, so a later mode of a standby of 0.3.0 was silently lost.
- [early-replacement-stays-ledger-lost](bug-early-replacement-stays-ledger-lost.md): A replacement standby beside a host of 0.3.0 stayed `ledger_lost` if it joined before the removal.
- [early-replica-list](bug-early-replica-list.md): Hosts and the operator abandoned the running voters as soon as a new replica list was published.
- [early-routes-discard-saved-answers](bug-early-routes-discard-saved-answers.md): Routes that arrived before the first sync discarded their saved answers.
- [early-verdict-expiry](bug-early-verdict-expiry.md): Beside a large table, a proven leak whose refresh failed was dropped after 2 s in place of 23 s.
- [eased-tests](bug-eased-tests.md): Several tests had been eased when the code that they cover was rewritten.
- [election-slow-disks](bug-election-slow-disks.md): With syncs of over a second at the voters, no election ever ended.
- [empty-configuration](bug-empty-configuration.md): An empty `node.toml` loaded as the defaults, which dropped its privacy limits.
- [empty-list-argument](bug-empty-list-argument.md): `policy set --providers ""`, as from an unset shell variable, emptied the list.
- [empty-path-aggregate-tokens](bug-empty-path-aggregate-tokens.md): An aggregate whose own map emptied its AS path disclosed the link tokens of its routes.
- [empty-table-cell](bug-empty-table-cell.md): A tab-separated table row with an empty metric or preference lost its first AS, so a leak was `valid`.
- [empty-value-loads-default](bug-empty-value-loads-default.md): An empty string in place of a number loaded as the setting's default, which dropped a privacy limit.
- [enforce-precedes-route](bug-enforce-precedes-route.md): The switch from report-only to enforce sent rejections before another router's valid routes.
- [enforcement-status-500](bug-enforcement-status-500.md): An enforcement change on a full disk got status 500.
- [enhanced-route-refresh](bug-enhanced-route-refresh.md): The node offered enhanced route refresh, but purged no stale route.
- [epoch-dates-customer-change](bug-epoch-dates-customer-change.md): A change of customers committed an epoch while a standby was unreachable, and so showed in the log.
- [epoch-prolongs-own-change](bug-epoch-prolongs-own-change.md): A verdict that the verifier's own change had outdated could stand for another network's 23 s.
- [even-voter-quorum](bug-even-voter-quorum.md): Four voters committed on two, so growing from three replicas to five could lose an acknowledged commitment.
- [evidence-misses-prepended-path](bug-evidence-misses-prepended-path.md): A request for a listed leak's evidence missed its link tokens if the path had prepends.
- [evidence-waits-for-hung-disk](bug-evidence-waits-for-hung-disk.md): With a hung disk, each `verify?evidence=true` without communities took 2 s.
- [exemption-test-deadline](bug-exemption-test-deadline.md): A test had to observe every router within an exemption of 20 s.
- [expired-aspa-ends-incident](bug-expired-aspa-ends-incident.md): An incident ended when the ASPA record of its proof expired.
- [expired-tokens-unreported](bug-expired-tokens-unreported.md): Nothing reported expired link tokens.
- [failed-change-outranks-later-customers](bug-failed-change-outranks-later-customers.md): After a failover and a forced recovery, a failed change of providers is committed although a change of customers followed it.
- [failed-change-outranks-sealing-change](bug-failed-change-outranks-sealing-change.md): After a failover and a forced recovery, a failed change of providers is committed in place of a later change of sealing.
- [failed-change-returns-after-rejoin](bug-failed-change-returns-after-rejoin.md): A failed change replaced a later acknowledged policy when the committer rejoined from an empty disk.
- [failed-change-returns-beside-older-host](bug-failed-change-returns-beside-older-host.md): A change of customers that failed at a standby of 0.3.0 can take effect after later acknowledged changes (open).
- [failed-customer-change-returns](bug-failed-customer-change-returns.md): A failed change of customers could apply after a later acknowledged change.
- [failed-rotation-overwrites-profile](bug-failed-rotation-overwrites-profile.md): A `rotate credential` that failed had already replaced the only copy of the working credential.
- [failed-starts-stop-standby](bug-failed-starts-stop-standby.md): Two failed starts of the committer stopped its healthy standby.
- [failed-write-snapshot](bug-failed-write-snapshot.md): One failed write at a snapshot index dropped an acknowledged commitment on that replica, and forked the log.
- [failover-client-lacks-stale-mark](bug-failover-client-lacks-stale-mark.md): `FailoverClient` never asked for the stale mark.
- [failover-drops-proven-leak](bug-failover-drops-proven-leak.md): `FailoverClient` gave up a proven leak for a result that lacked an answer.
- [failover-keeps-refuted-hold](bug-failover-keeps-refuted-hold.md): FailoverClient kept a hold that the other host refuted.
- [failover-timeout-ends-hold](bug-failover-timeout-ends-hold.md): `FailoverClient` withdrew a held leak after a timeout.
- [fetched-exclusion-trusts-old-standby](bug-fetched-exclusion-trusts-old-standby.md): After its committer's removal, an excluded standby trusted an excluded standby of 0.3.0, and dropped a change of customers.
- [fetching-standby-shown-as-current](bug-fetching-standby-shown-as-current.md): An excluded standby that kept up by fetching showed itself as `current`, although it stops with its committer.
- [filter-hides-malformed-route](bug-filter-hides-malformed-route.md): Nothing reported a malformed path at a filtering router.
- [filter-outlives-watcher](bug-filter-outlives-watcher.md): A filter outlived its watcher.
- [final-fetch-ends-loss-early](bug-final-fetch-ends-loss-early.md): With three hosts, a move trusted its enforcement settings before it had called the standby of 0.3.0.
- [final-peer-claims](bug-final-peer-claims.md): Peer claims that did not open were final for their epochs, so `open_peerings` and a late key never reached a verifier that had seen the peering.
- [first-as-unchecked](bug-first-as-unchecked.md): The first AS was unchecked in one-line collector JSON, and in collector records over the HTTP API.
- [first-epoch-outdates-backup](bug-first-epoch-outdates-backup.md): The first commitment, which a node makes by itself, outdated a backup from after `init --policy`.
- [flood-displaces-replies](bug-flood-displaces-replies.md): On a congested link between relays, a prover's replies to a flooding querier displaced its replies to the others.
- [forced-recovery-damaged-block](bug-forced-recovery-damaged-block.md): A forced recovery from `history.log` dropped every block after a damaged one.
- [forced-recovery-history](bug-forced-recovery-history.md): `force-recovery` erased the whole history if that was longer than the readable `raft.wal`.
- [forced-term-from-history](bug-forced-term-from-history.md): A forced recovery from `history.log` alone could be replaced by a stale replica's log.
- [forged-denial-tag](bug-forged-denial-tag.md): Over BMP, a leaker could make the node list its leak as rejected.
- [forged-rejection-mark](bug-forged-rejection-mark.md): A neighbor's community `65535:7908` made FRR announce a `local-AS` aggregate.
- [forged-token-erases-remembered](bug-forged-token-erases-remembered.md): One forged token erased the remembered one.
- [former-neighbors-leave-bundle](bug-former-neighbors-leave-bundle.md): Switching sealing off and on dropped former neighbors from the bundle.
- [frr-bmp-crash](bug-frr-bmp-crash.md): One UPDATE of about 65,500 bytes crashed FRR's bgpd.
- [frr-graceful-restart](bug-frr-graceful-restart.md): FRR's graceful restart can keep a withdrawn leak in the kernel, or defer route selection for 360 s (open).
- [frr-kept-routes-stall](bug-frr-kept-routes-stall.md): Thousands of kept routes blocked FRR 8's filter.
- [frr-lost-routes](bug-frr-lost-routes.md): A burst of leaks, or a graceful restart, made FRR lose valid routes.
- [frr-new-next-hop](bug-frr-new-next-hop.md): FRR 8 never showed the node a leak with a new next hop.
- [frr-reload-replaces-filter](bug-frr-reload-replaces-filter.md): A reload of FRR's configuration replaced the filter.
- [frr-stale-route-displaced](bug-frr-stale-route-displaced.md): In FRR, a denied leak displaced a valid route with LLGR_STALE.
- [full-disk-advises-restore](bug-full-disk-advises-restore.md): A full temporary directory was reported as a damaged store, with the advice to replace it.
- [full-disk-export-succeeds](bug-full-disk-export-succeeds.md): A redirected export exited with 0 on a full disk.
- [full-index-drops-replaced-leak](bug-full-index-drops-replaced-leak.md): With a full index, a denied leak that changed its path was admitted.
- [full-standby-fails-customer-change](bug-full-standby-fails-customer-change.md): A standby's full disk failed a change of customers that was in effect, and that standby kept the old list.
- [gate-ignores-proven-leaks](bug-gate-ignores-proven-leaks.md): The commit gate passed a change that made the node reject a neighbor's routes.
- [gate-passes-during-table-load](bug-gate-passes-during-table-load.md): A provider in use could be removed while a router sent its table.
- [gate-reads-a-sample](bug-gate-reads-a-sample.md): The commit gate read only the first 10,000 changed routes.
- [generation-persists-beside-older-host](bug-generation-persists-beside-older-host.md): After a forced recovery, one change while an upgraded host was down made a host of 0.3.0 lose later changes.
- [graceful-shutdown-alternative](bug-graceful-shutdown-alternative.md): FRR's `bgp graceful-shutdown` did not drain a prefix with a leak.
- [half-open-connections](bug-half-open-connections.md): 16 half-open connections at one replica cut a host off from the whole log.
- [healthy-host-called-unreachable](bug-healthy-host-called-unreachable.md): Concurrent changes of customers were refused because a healthy host was "unreachable".
- [heap-shares-exceed-heap](bug-heap-shares-exceed-heap.md): The limits of a node's large tables added up to more than its heap.
- [host-key-rotation-drops-changes](bug-host-key-rotation-drops-changes.md): Rotating one host's key dropped the changes that its partner had acknowledged meanwhile.
- [hostile-relay-test-captures-probe](bug-hostile-relay-test-captures-probe.md): A test of a hostile relay could capture a probe in place of its question.
- [http-uses-first-address](bug-http-uses-first-address.md): An IPv6-only node never reaches an ASPA source whose name also has an IPv4 address.
- [hung-disk-freezes-filter](bug-hung-disk-freezes-filter.md): A hung disk froze the import filter.
- [hung-key-file-stops-host](bug-hung-key-file-stops-host.md): A hung write of `admission.json` stopped a host's trees and changes.
- [idle-client-keeps-incident-unknown](bug-idle-client-keeps-incident-unknown.md): An incident stayed `unknown` although its stream client had reconnected.
- [incident-history-exhausts-heap](bug-incident-history-exhausts-heap.md): The history of incidents exhausted the heap, and kept a node from starting.
- [incident-save-limit](bug-incident-save-limit.md): At most 500 incidents a second were saved, so a crash lost incidents that had been listed.
- [inherited-prefix](bug-inherited-prefix.md): A route in the output of Junos or BIRD could be reported under the previous route's prefix.
- [init-advises-deleting-node](bug-init-advises-deleting-node.md): `init` advised deleting a complete node whose data was in another directory.
- [initial-policy-after-readmission](bug-initial-policy-after-readmission.md): The policy of init was never committed after a readmission.
- [innocent-route-keeps-incident-open](bug-innocent-route-keeps-incident-open.md): An incident never ended because of a route that cannot leak on its link.
- [internal-alias-ignored](bug-internal-alias-ignored.md): In FRR a leak removed a valid IPv4 route from an IPv6 iBGP session, despite its alias.
- [internal-alias-reflected](bug-internal-alias-reflected.md): FRR 8 reflects the next hop alias of an iBGP session, so its other clients lose the valid route of a prefix with a leak (open).
- [interrupted-replacement](bug-interrupted-replacement.md): A replacement never completed if the leader changed while only the new replica had the entry that adds it.
- [ixf-export-forms](bug-ixf-export-forms.md): `policy learn-peers` misread four forms of IX-F export.
- [key-rotation-exempts-other-peerings](bug-key-rotation-exempts-other-peerings.md): The promise checker excused an unproven peering on any path through a network that was rotating its keys.
- [key-rotation-takes-back-departed-network](bug-key-rotation-takes-back-departed-network.md): Rotating a host's key took back a network that had moved away.
- [killed-init-advice](bug-killed-init-advice.md): After an interrupted `init`, its repetition only advised another directory.
- [killed-rejoin-trusts-empty-settings](bug-killed-rejoin-trusts-empty-settings.md): A rejoin that was killed after it had created the store took empty enforcement settings for current.
- [lagging-follower](bug-lagging-follower.md): A lagging follower stopped the log for one round trip for each entry that it lacked.
- [large-filter-emptied](bug-large-filter-emptied.md): A leak of a full table emptied OpenBGPD's filter.
- [large-settings-block-import](bug-large-settings-block-import.md): Exemptions past 1 MiB left an upgraded node starting.
- [late-append-after-old-disk](bug-late-append-after-old-disk.md): An append from before a restart on an old disk replaced a later acknowledged policy.
- [late-fetch-undoes-mode](bug-late-fetch-undoes-mode.md): After a `move`, a failed second fetch of the enforcement settings suspended the mode that the operator had just set.
- [late-first-charge](bug-late-first-charge.md): The collusion benchmark counted a subject's late first charge as a second one.
- [late-host-preferred-to-standby](bug-late-host-preferred-to-standby.md): Questions stayed for about 4 s at a first host whose links had become slow, although its standby was healthy.
- [late-host-revives-lost-commitment](bug-late-host-revives-lost-commitment.md): After a forced recovery, a host that returned late applied half of a lost change, or replaced a later one.
- [late-hosts-share-limit-unfairly](bug-late-hosts-share-limit-unfairly.md): One late host could take the whole limit of late hosts, and refused questions never reached its standby.
- [late-miss-uses-up-retry](bug-late-miss-uses-up-retry.md): A watched route never got a live answer if its lookups took over 925 ms to miss.
- [late-own-change-exceeds-30-seconds](bug-late-own-change-exceeds-30-seconds.md): On a standby that learned a change of customers late, outdated verdicts of a large table outlasted the 30 s.
- [late-prover-delays-retries](bug-late-prover-delays-retries.md): A late prover postponed the retries and the failover of every other prover.
- [late-prover-hides-leak](bug-late-prover-hides-leak.md): A late prover on a path kept the verifier from asking the healthy networks that prove its leak.
- [late-prover-narrows-admission](bug-late-prover-narrows-admission.md): One late prover could narrow the admission window for all provers of an event loop.
- [late-prover-starves-healthy-ones](bug-late-prover-starves-healthy-ones.md): Late provers made a verifier refuse half of the routes that healthy networks decide.
- [late-result-of-replaced-route](bug-late-result-of-replaced-route.md): The Java client reported a replaced route's `valid` for the leak that replaced it.
- [late-retraction](bug-late-retraction.md): In a large table with a stopped node on the paths, an outdated `leak_proven` lasted 38 s.
- [late-window-recovery](bug-late-window-recovery.md): After a round trip grows by 35 ms with jitter, the lookup window collapsed late, and lost 22% in the fourth second.
- [leak-covers-node-address](bug-leak-covers-node-address.md): A leak of the node's own subnet cut the router off from its node, and so ended enforcement.
- [leaker-next-hop-behind-tunnel](bug-leaker-next-hop-behind-tunnel.md): Behind a TCP forwarder, an IPv6 leak with an off-link next hop stayed in use in FRR.
- [light-loss-suspends-datagrams](bug-light-loss-suspends-datagrams.md): At 5% loss, relays gave up UDP and its parity, and five times as many questions timed out.
- [link-local-aggregate-verified](bug-link-local-aggregate-verified.md): An aggregate without `HOPPROOF-AGGREGATE` is rejected if its only route is a leak with the next hop `::` (open).
- [live-answer-hides-peer-key](bug-live-answer-hides-peer-key.md): A cached live answer kept sealed answers from proving a peering while a peer's node was down.
- [log-commands-test-races-election](bug-log-commands-test-races-election.md): `LogCommandsTest` failed if its single sync fell into the election after `log replace`.
- [log-outage-charges-both-hosts](bug-log-outage-charges-both-hosts.md): A log outage makes two hosts pay for one subject, if the standby runs 0.3.0 or the first host loses its disk.
- [log-sync-gap](bug-log-sync-gap.md): On 2 cores a node once had no log sync for 30 s, and the cause is unknown.
- [long-timeout-delays-disconnect](bug-long-timeout-delays-disconnect.md): A long request timeout kept a paused node's verdicts.
- [longer-route-holds-window](bug-longer-route-holds-window.md): A round trip that grew by 35 to 60 ms held lookups at a quarter of their rate until the load paused.
- [lookup-blocks-api](bug-lookup-blocks-api.md): Four bad look-ups with the router credential blocked the operator's API for minutes.
- [lookup-hits-spend-claim-rounds](bug-lookup-hits-spend-claim-rounds.md): A route over a peering was `unknown (timeout)` at once, despite its tokens, if other routes' lookups of that link hit meanwhile.
- [lookup-session-ends-incident](bug-lookup-session-ends-incident.md): A session for lookups ended the incident of a crashed client.
- [lossy-datagram-path](bug-lossy-datagram-path.md): A UDP path between relays stayed in use however many datagrams it lost.
- [lost-epoch-undoes-sealing-change](bug-lost-epoch-undoes-sealing-change.md): After a failover and a forced recovery, an earlier lost epoch undoes a change of sealing.
- [lost-fence-outranks-later-customers](bug-lost-fence-outranks-later-customers.md): After a forced recovery, an earlier list of customers or a lost policy replaced a later acknowledged change.
- [lost-listing](bug-lost-listing.md): After a forced recovery that lost a listing, no member could change its policy.
- [lost-races-block-epochs](bug-lost-races-block-epochs.md): Two lost races blocked every change of providers and peers for 60 s.
- [lost-replica-revision-outranks-later-customers](bug-lost-replica-revision-outranks-later-customers.md): If a forced recovery also lost a `log replace`, earlier customers could replace those of a later `policy set`.
- [many-passwords-break-reload](bug-many-passwords-break-reload.md): A reload with many passwords failed halfway.
- [mass-expiry-before-23-seconds](bug-mass-expiry-before-23-seconds.md): When the refresh of many paths failed at once, verdicts turned `unknown` before 23 s, or outlasted the 30 s.
- [mass-leak-exhausts-heap](bug-mass-leak-exhausts-heap.md): One policy change that made a full table leak exhausted the heap.
- [matching-med-aggregate](bug-matching-med-aggregate.md): In FRR one rejection withdrew an aggregate with `matching-MED-only`.
- [miscompiled-peer-lock](bug-miscompiled-peer-lock.md): Java 17 with default options miscompiled a loop, so light hosts committed wrong peer locks.
- [missed-replacement](bug-missed-replacement.md): A replica that was down during `log replace` denied the new replicas.
- [missing-history-blocks-network](bug-missing-history-blocks-network.md): On a log that had lost a block, a readmitted network never started, and a queued request never ran.
- [move-after-customer-changes](bug-move-after-customer-changes.md): A `move` ended in `commitment_lost` after two changes of customers at the other host.
- [move-after-revocation-trusts-backup](bug-move-after-revocation-trusts-backup.md): After a revocation, a `move` with an old backup refilled the budget and brought back outdated enforcement settings.
- [move-distrusts-unused-invitation](bug-move-distrusts-unused-invitation.md): A `move` turned enforcement off if the backup listed a standby that had never joined.
- [move-drops-old-standby-settings](bug-move-drops-old-standby-settings.md): A `move` silently dropped the enforcement settings that a standby of 0.3.0 had acknowledged.
- [move-end-suspends-mode](bug-move-end-suspends-mode.md): The end of a move suspended an acknowledged `enforcement mode` if a standby of 0.3.0 was lost.
- [move-evicts-current-hosts](bug-move-evicts-current-hosts.md): `move` from an outdated backup stopped the only hosts that had the commitment.
- [move-ignores-unreachable-old-standby](bug-move-ignores-unreachable-old-standby.md): A `move` silently dropped the enforcement mode of a standby of 0.3.0 that it could not reach.
- [move-outdates-backup](bug-move-outdates-backup.md): A `move` of a network with standbys outdated the backup that it was made from.
- [move-refills-budget](bug-move-refills-budget.md): After a `move`, an old backup refilled the privacy budget.
- [move-rejects-old-standby](bug-move-rejects-old-standby.md): Beside a standby of 0.3.0, a `move` stayed `catching_up` if another standby had been removed.
- [move-reuses-abandoned-key](bug-move-reuses-abandoned-key.md): `move` ended with the key of an abandoned `move`.
- [move-skips-returned-standby](bug-move-skips-returned-standby.md): `move` lost changes of customers if its backup was taken while the standby was down.
- [move-takes-departed-network](bug-move-takes-departed-network.md): `move` with a damaged host key took back a departed network.
- [move-takes-revoked-network](bug-move-takes-revoked-network.md): A rotation of a shared host's key also requested the move of a departed network, while that was revoked.
- [nested-aggregate](bug-nested-aggregate.md): A rejection withdrew, without a warning, an `as-set` aggregate that covered another router's aggregate.
- [network-backup-lacks-ledger](bug-network-backup-lacks-ledger.md): A backup of one network had no ledger.
- [network-move-revives-enforcement](bug-network-move-revives-enforcement.md): Moving one network to a running member's host with an old backup turned `report-only` back into `enforce`.
- [network-move-stops-enforcement](bug-network-move-stops-enforcement.md): Moving one network to a new host with a current backup turned its enforcement off.
- [network-move-trusts-excluded-backup](bug-network-move-trusts-excluded-backup.md): `move --as` from an excluded standby's backup stopped the committer, and dropped its changes of customers.
- [network-move-waits-after-two-starts](bug-network-move-waits-after-two-starts.md): `move --as` from a current backup stayed `catching_up` if the committer had started twice since.
- [new-standby-outside-set](bug-new-standby-outside-set.md): A standby that joined while the committer was down could not go on alone.
- [newer-backup-cancels-move](bug-newer-backup-cancels-move.md): The newer backup for a `commitment_lost` move cancelled the move.
- [newer-network-backup-drops-limits](bug-newer-network-backup-drops-limits.md): A second `restore --replace` on a shared host gave another result than a first restore.
- [no-start-on-full-disk](bug-no-start-on-full-disk.md): A node that worked on a full disk could not restart on it.
- [old-backup-has-outdated-fence](bug-old-backup-has-outdated-fence.md): A lagging standby's backup of 0.3.0 counted as the committer's, if that host had been down during a takeover.
- [old-disk-appends-voided-change](bug-old-disk-appends-voided-change.md): After a forced recovery, a committer on an old disk appended a change that the recovery had voided.
- [old-disk-drops-customers](bug-old-disk-drops-customers.md): An old disk or backup of a network's only host drops changes of customers, unnoticed.
- [old-disk-ends-exclusion](bug-old-disk-ends-exclusion.md): A committer on an old or empty disk readmitted its excluded standby, and both served replaced customers.
- [old-disk-enforces](bug-old-disk-enforces.md): An old disk turned report-only back into enforce, unnoticed.
- [old-disk-repeats-rotate-all](bug-old-disk-repeats-rotate-all.md): An old disk ran a queued `rotate all` again, which revived a replaced credential.
- [old-disk-single-voter](bug-old-disk-single-voter.md): An old disk from a time with one voter made a second leader.
- [old-disk-trusts-excluded-standby](bug-old-disk-trusts-excluded-standby.md): A committer on an old disk or backup could take an excluded standby for current, and lose acknowledged changes of customers.
- [old-disk-undoes-reset](bug-old-disk-undoes-reset.md): An old disk undid a budget reset for a querier, despite a current copy of the ledger.
- [old-lab-unreadable](bug-old-lab-unreadable.md): A lab of 0.4.0 could be neither shown nor stopped.
- [old-standby-confirms-excluded-host](bug-old-standby-confirms-excluded-host.md): A standby of 0.3.0 kept an excluded, upgraded standby deciding routes from replaced customers.
- [older-third-host-disables-generation](bug-older-third-host-disables-generation.md): Beside a third host of 0.3.0, earlier customers can replace a later policy between two upgraded hosts after a forced recovery.
- [one-querier-closes-replaced-budget](bug-one-querier-closes-replaced-budget.md): After a failed host of two is replaced, one querier can exhaust the first host's share for all.
- [one-querier-closes-shared-budget](bug-one-querier-closes-shared-budget.md): With a standby, one querier within its own limit exhausted the budget for all others.
- [openbgpd-8](bug-openbgpd-8.md): OpenBGPD 8.8 refused both shipped configurations.
- [openbgpd-denies-valid-route](bug-openbgpd-denies-valid-route.md): OpenBGPD's filter denied a valid route (partly open).
- [openbgpd-forged-token](bug-openbgpd-forged-token.md): OpenBGPD passed on forged link tokens.
- [openbgpd-misses-last-reload](bug-openbgpd-misses-last-reload.md): OpenBGPD missed the last reload.
- [other-members-aggregate](bug-other-members-aggregate.md): Another confederation member's `as-set` aggregate made a router flap a leak without end.
- [overlap-bundle-exceeds-relay-limit](bug-overlap-bundle-exceeds-relay-limit.md): A rotation with an overlap could take a network's whole bundle off the relays.
- [overlap-opens-no-sealed-answer](bug-overlap-opens-no-sealed-answer.md): During the overlap of a token rotation, the previous tokens opened no sealed answer.
- [overlapping-commands](bug-overlapping-commands.md): Overlapping commands lost a recovery key, and stopped a starting node.
- [overload-ends-holds](bug-overload-ends-holds.md): A table that was repeated during a log outage lost its holds.
- [oversized-aggregate-withdrawn](bug-oversized-aggregate-withdrawn.md): A rejection withdrew an aggregate without `HOPPROOF-AGGREGATE` that had inherited thousands of link tokens.
- [oversized-route](bug-oversized-route.md): In FRR, a leak in an UPDATE of about 65,485 bytes or more stays in use (open).
- [page-covering-exemption](bug-page-covering-exemption.md): The page gave no hint that the exemption of a covering prefix matches nothing.
- [page-dead-standby](bug-page-dead-standby.md): The page showed a dead standby as "joined" in green.
- [page-double-click](bug-page-double-click.md): A double-click removed two exemptions, or unblocked two queriers.
- [page-enforcement-without-session](bug-page-enforcement-without-session.md): The page showed "enforce; leaks: 0" for a router without a session, or a stopped node.
- [page-erased-text](bug-page-erased-text.md): Submitting one form of the page erased the text of the other.
- [page-evidence-sealed](bug-page-evidence-sealed.md): The page gave no evidence of an open incident that sealed answers proved while the cited nodes were down.
- [page-evidence-without-leak](bug-page-evidence-without-leak.md): An incident's evidence file could say `valid` or `unknown`.
- [page-expiry-formats](bug-page-expiry-formats.md): The page refused `7d` and its own time format as an expiry.
- [page-held-as-rejected](bug-page-held-as-rejected.md): The page and `status` counted every held leak as rejected.
- [page-keeps-role](bug-page-keeps-role.md): The page applied the role of a clicked or pasted route to the next route.
- [page-late-log-warning](bug-page-late-log-warning.md): The page said "in sync" for 25 s after the log had lost its quorum.
- [page-misleading-texts](bug-page-misleading-texts.md): Six texts of the page were misleading.
- [page-omitted-queriers](bug-page-omitted-queriers.md): The page silently listed only 50 queriers, and only the last pending block.
- [page-outdated-notice](bug-page-outdated-notice.md): A notice outlived its change.
- [page-ready-in-outage](bug-page-ready-in-outage.md): The page showed the state "ready" without the log or a relay.
- [page-release-with-standby](bug-page-release-with-standby.md): After a release at one of two hosts, the page misstated what the router did.
- [page-replaced-exemption](bug-page-replaced-exemption.md): Exempting a prefix again on the page silently dropped the expiry and the comment.
- [page-result-under-other-input](bug-page-result-under-other-input.md): The page showed a result under a path or role that it was not for.
- [page-since-restarts](bug-page-since-restarts.md): A filtered leak's "Since" restarted when its action changed.
- [page-test-shared-budget](bug-page-test-shared-budget.md): One run of `PageTest` in 16 found a budget near its limit.
- [page-timed-out-change](bug-page-timed-out-change.md): The page declared a change lost that took effect later.
- [page-tokens-after-sign-out](bug-page-tokens-after-sign-out.md): After a sign-out, the next network saw the previous one's route and link tokens.
- [page-unacknowledged-switch](bug-page-unacknowledged-switch.md): The page showed a mode switch as failed although it took effect, or the old mode after a saved one.
- [page-undecided-count](bug-page-undecided-count.md): The page did not count undecided routes.
- [page-unknown-as-none](bug-page-unknown-as-none.md): The page showed lists that it had not loaded as empty, and leaks with a lapsed proof as ended.
- [paging-moved-routes](bug-paging-moved-routes.md): Paging skipped leaking routes that moved to another incident between two pages.
- [partial-listing](bug-partial-listing.md): `list-asns` past the limit failed, but had permanently listed a part of its ASNs.
- [password-in-error-message](bug-password-in-error-message.md): A mistake in `passwords` printed the password.
- [pasted-rejection](bug-pasted-rejection.md): BIRD's listing of a rejected prefix was refused as holding two routes.
- [pause-suspends-filter-limit](bug-pause-suspends-filter-limit.md): A pause of the node suspended the limit of filters.
- [pending-repetition-shows-half-change](bug-pending-repetition-shows-half-change.md): While a lost epoch was being repeated, hosts used its customers with the earlier providers.
- [poisoned-path-exemption](bug-poisoned-path-exemption.md): `enforcement exempt --leaker` did not match the network that an incident names for a poisoned path.
- [policy-set-commits-lost-policy](bug-policy-set-commits-lost-policy.md): `policy set` at a standby with a lost epoch first committed the lost policy.
- [pre-vote-deadlock](bug-pre-vote-deadlock.md): Two healthy replicas of three never elected a leader if one had the higher term and the other the longer log.
- [previous-tokens-outlive-overlap](bug-previous-tokens-outlive-overlap.md): The previous link tokens kept opening sealed answers after their overlap, while no host could commit.
- [probe-counted-as-miss](bug-probe-counted-as-miss.md): A relay counted a host's probes as lookup misses, so a stall failed `SealedAnswersTest`.
- [public-provider-at-standby](bug-public-provider-at-standby.md): A provider that had reached `public_threshold` was not exempt from the budget at the network's other hosts.
- [pushes-without-back-pressure](bug-pushes-without-back-pressure.md): A change of a large table closed the connection of a client that was reading its results.
- [question-never-expires](bug-question-never-expires.md): A relay could hold a question and deliver it at any later time.
- [queued-rotation-dropped](bug-queued-rotation-dropped.md): A queued rotation was deleted without effect after a later request on another host.
- [readded-replica](bug-readded-replica.md): A replica that was removed and added again exited at every start, while it counted as a voter.
- [readmission-accepts-old-secrets](bug-readmission-accepts-old-secrets.md): After a second admission or a forced recovery, old disks and removed hosts counted as current.
- [readmission-enables-sealing](bug-readmission-enables-sealing.md): A second admission undid `sealing disable`.
- [readmission-revives-first-secrets](bug-readmission-revives-first-secrets.md): After a second admission, an old disk with a network's first secrets kept the network.
- [readmission-with-replaced-keys](bug-readmission-with-replaced-keys.md): An admission with replaced keys deleted the record.
- [readmitted-network-imports-old-standby](bug-readmitted-network-imports-old-standby.md): After a readmission, an outdated standby imported first.
- [reads-ignore-standby](bug-reads-ignore-standby.md): With two profiles, `verify`, `routes`, `incidents` and `enforcement show` stayed on a first host that lacked the log.
- [ready-before-warm](bug-ready-before-warm.md): A node reported itself ready about 20 s before it could meet deadlines, and drew routers from a warm standby.
- [reboot-hides-new-session](bug-reboot-hides-new-session.md): A quick reboot left a router without its filter.
- [recommit-unlists-leaks](bug-recommit-unlists-leaks.md): An unrelated policy change unlisted leaks for good, and ended their incidents, although the index was below its limit.
- [reconnection-without-backoff](bug-reconnection-without-backoff.md): Relays and hosts redialed a failing relay every 200 ms, each time with a TLS handshake.
- [recovered-standby-waits-for-first-host](bug-recovered-standby-waits-for-first-host.md): After a forced recovery, the standby of a network without a policy waited without end for its lost first host.
- [recovery-commits-first-policy](bug-recovery-commits-first-policy.md): After a forced recovery that lost all epochs of a network, its host committed the policy of `init` again.
- [recovery-key-before-first-start](bug-recovery-key-before-first-start.md): The recovery key does not restore a network whose node has never run.
- [recovery-repeats-change-voided-by-rejoin](bug-recovery-repeats-change-voided-by-rejoin.md): A forced recovery committed the providers of a change that a restore or a rejoin had voided.
- [recovery-revives-lost-policy](bug-recovery-revives-lost-policy.md): A policy that a forced recovery had lost replaced a later acknowledged one.
- [recovery-splits-change](bug-recovery-splits-change.md): A forced recovery undid the providers of an acknowledged change, and kept its customers.
- [recovery-stops-intact-network](bug-recovery-stops-intact-network.md): A forced recovery that lost two epochs, or a key rotation, stopped a network whose disk was intact.
- [recovery-undoes-first-sealing-change](bug-recovery-undoes-first-sealing-change.md): A forced recovery undid `sealing disable` of a network that had never changed the policy of `init --policy`.
- [recurring-delay-ends-detour](bug-recurring-delay-ends-detour.md): Brief delays that recur on one route cause timeouts each time, although another route is healthy.
- [refund-before-checkpoint](bug-refund-before-checkpoint.md): A standby was refunded for a charge that the other host could still lose to an old disk.
- [refused-expiring-bundle-not-fetched](bug-refused-expiring-bundle-not-fetched.md): A relay did not fetch the previous tokens' answers that it had once refused, though it had spare memory again.
- [refused-route-index-uncounted](bug-refused-route-index-uncounted.md): The index of refused routes was not counted.
- [refused-route-never-verified](bug-refused-route-never-verified.md): A router's route that was refused at the limit of watched routes was never verified again (partly open).
- [refused-routes-close-session](bug-refused-routes-close-session.md): Past the limit of watched routes, a BMP session was closed again and again.
- [rejection-announced](bug-rejection-announced.md): FRR announced a rejection inside an `as-set` aggregate as the network's own route.
- [rejection-behind-tunnel](bug-rejection-behind-tunnel.md): FRR behind a TCP forwarder kept leaks that the node listed as rejected.
- [rejoin-names-removed-hosts](bug-rejoin-names-removed-hosts.md): A host with an empty disk waited for ever if its `rejoin.json` named only removed hosts.
- [rejoin-waits-for-unshared-network](bug-rejoin-waits-for-unshared-network.md): A host with an empty disk hung if one of its networks had no standby.
- [rejoined-host-enforces](bug-rejoined-host-enforces.md): A host that rejoined from an empty disk enforced in a report-only network.
- [relay-without-log-drops-bundle](bug-relay-without-log-drops-bundle.md): A relay without the log dropped a current bundle after 60 s.
- [reload-loop](bug-reload-loop.md): A growing leak from iBGP made the watcher reload every 10 s.
- [reload-lowers-router-counters](bug-reload-lowers-router-counters.md): Removing a router fired the alert for flapping.
- [removal-hides-mode-of-old-standby](bug-removal-hides-mode-of-old-standby.md): A move silently dropped the enforcement mode of a standby of 0.3.0 that had removed the lost committer.
- [removal-hides-standby-added-after-backup](bug-removal-hides-standby-added-after-backup.md): A move from a backup taken before `standby add` silently drops the mode of a standby of 0.3.0 that had removed the backup's host.
- [removal-order](bug-removal-order.md): `log replace` removed a running replica before a dead one, and lost the majority.
- [removal-refills-share](bug-removal-refills-share.md): A removed standby's share of the charges and disclosures was refilled.
- [removal-waits-for-unsent-copy](bug-removal-waits-for-unsent-copy.md): `standby remove` and `rotate all` never finished if the other host replied but could not call.
- [removed-candidate-vote](bug-removed-candidate-vote.md): A replica whose log had removed it from the voters counted its own vote, and could lead without a majority.
- [removed-host-stops-network-move](bug-removed-host-stops-network-move.md): `move --as` from a current backup stayed `catching_up` if a failed host had been removed before the backup.
- [removed-host-takes-over](bug-removed-host-takes-over.md): After a successful `standby remove`, the removed host could evict the host that should stay.
- [removed-host-wins-readmission](bug-removed-host-wins-readmission.md): A standby that a host of 0.3.0 had removed took the network at a second admission.
- [repeated-change-skips-epoch](bug-repeated-change-skips-epoch.md): After a failed change of customers was repeated at a standby, a partitioned host kept the other list.
- [repeated-interrupted-change-shows-half-policy](bug-repeated-interrupted-change-shows-half-policy.md): When a forced recovery lost an epoch and the next change was interrupted, a standby combined the lists of two policies.
- [repeated-restore-drops-networks](bug-repeated-restore-drops-networks.md): A `restore` that failed or was killed left a mix of old and new files.
- [repeated-restore-ignores-pending-key](bug-repeated-restore-ignores-pending-key.md): A repeated `restore --move` ignored the key of the interrupted run.
- [repeated-standby-add](bug-repeated-standby-add.md): A repeated `standby add` listed two hosts at one address.
- [repeated-token-rotation](bug-repeated-token-rotation.md): Repeating a failed `tokens rotate` revoked the routers' tokens.
- [replacement-standby-stays-lost](bug-replacement-standby-stays-lost.md): A standby that replaced a failed host stayed `ledger_lost` after that host was removed.
- [replay-blocks-leader](bug-replay-blocks-leader.md): After a restart of all replicas, a large replay blocked the new leader until it was replaced.
- [replica-hung-disk](bug-replica-hung-disk.md): One replica's hung disk blocked `log status` without end, and appends for 10 to 20 s.
- [replica-revision-outranks-older-host](bug-replica-revision-outranks-older-host.md): After a `log replace` or a forced recovery, earlier customers could replace those of a later change at a host of 0.3.0.
- [reset-repeats-with-clock-skew](bug-reset-repeats-with-clock-skew.md): After a reset on a host whose clock was ahead, each lost disk refilled the budget.
- [restart-during-snapshot](bug-restart-during-snapshot.md): A replica that appended 1,076 entries during a snapshot exited at every later start.
- [restart-forgets-subnet-router](bug-restart-forgets-subnet-router.md): A restart forgot a subnet's router that had no session.
- [restart-forgets-watcher](bug-restart-forgets-watcher.md): After a restart, a missing watcher raised no alert.
- [restart-pins-distant-relays](bug-restart-pins-distant-relays.md): A host that restarted on substitute relays stayed there.
- [restart-suspends-mode-after-restore](bug-restart-suspends-mode-after-restore.md): A restart suspends an acknowledged `enforcement mode` on a restored host that is `catching_up`.
- [restart-voids-repetition](bug-restart-voids-repetition.md): A restart voided the repetition of an acknowledged policy, and kept its customers.
- [restore-advice-repeats-itself](bug-restore-advice-repeats-itself.md): The advice of `restore` for a backup's lost changes led nowhere.
- [restore-advises-needless-move](bug-restore-advises-needless-move.md): `restore` advised `move --as` on one of the network's own hosts, which would stop the others.
- [restore-beside-waiting-rejoin](bug-restore-beside-waiting-rejoin.md): `restore` succeeded beside a node that waited in a rejoin, which later exited.
- [restore-drops-comments](bug-restore-drops-comments.md): `restore --replace` deleted the comments of a `node.toml` whose `[budget]` it tightened.
- [restore-drops-configured-limits](bug-restore-drops-configured-limits.md): `restore --replace` beside an outdated `node.toml` dropped the backup's privacy limits.
- [restore-drops-later-epoch](bug-restore-drops-later-epoch.md): `restore --replace` ended in `commitment_lost` if the node had committed by itself and then changed a customer after the backup.
- [restore-drops-mode-of-old-standby](bug-restore-drops-mode-of-old-standby.md): `move --as`, or `restore` and `standby remove`, silently dropped the enforcement mode of a standby of 0.3.0.
- [restore-drops-other-networks](bug-restore-drops-other-networks.md): `restore --replace` of one network's backup stopped the host's other networks.
- [restore-exposes-configuration](bug-restore-exposes-configuration.md): `restore --replace` made a private `node.toml` world-readable when it tightened `[budget]`.
- [restore-fails-on-read-error](bug-restore-fails-on-read-error.md): `restore --replace` failed if reads of `node.db` failed, as on a bad sector.
- [restore-fails-on-unreadable-ledger](bug-restore-fails-on-unreadable-ledger.md): `restore --replace` failed if reads of the ledger failed.
- [restore-ignores-later-record](bug-restore-ignores-later-record.md): `restore` discarded a backup's later record if the node had started.
- [restore-keeps-damaged-settings](bug-restore-keeps-damaged-settings.md): `restore --replace` kept a damaged `node.toml`, `federation.toml` or `admission.json`.
- [restore-keeps-outdated-files](bug-restore-keeps-outdated-files.md): `restore --replace` kept outdated profiles and an outdated ledger.
- [restore-loosens-budget](bug-restore-loosens-budget.md): A restore without the log loosened the budget.
- [restore-omits-admission-request](bug-restore-omits-admission-request.md): A revoked network that was restored on an empty machine had no `admission.json`.
- [restore-relists-removed-host](bug-restore-relists-removed-host.md): A repeated restore listed a removed host key again.
- [restore-takes-departed-network](bug-restore-takes-departed-network.md): `restore --move` took back a network that had left a shared host.
- [restored-backup-stops-current-host](bug-restored-backup-stops-current-host.md): A restored host trusted an outdated backup in a partition, and stopped the host that had the later change.
- [restored-committer-stays-behind](bug-restored-committer-stays-behind.md): A current backup of a network with standbys restored to `catching_up`.
- [restored-limits-outlast-restore](bug-restored-limits-outlast-restore.md): A revoked network kept its host's other networks in their restore.
- [retired-relay-unreported](bug-retired-relay-unreported.md): A host lost a configured relay without a warning.
- [retry-charges-both-hosts](bug-retry-charges-both-hosts.md): A question that was repeated at the standby cost a charge at each host.
- [returned-leak-ends-incident](bug-returned-leak-ends-incident.md): An incident ended while its unproven leak was in use, after another leak of the link was proven.
- [returning-host-refuses-new-partner](bug-returning-host-refuses-new-partner.md): A returning host never caught up from a host that was added in its absence.
- [returning-network-enforces](bug-returning-network-enforces.md): `move --as` back to a former host turned report-only into enforce, unnoticed.
- [revoked-tokens-open-bundle](bug-revoked-tokens-open-bundle.md): Revoked tokens still opened sealed answers if the rotating host lacked the current commitment.
- [rollback-disables-ledger-check](bug-rollback-disables-ledger-check.md): After a rollback to 0.3.0 and a second upgrade, an old ledger refilled the budget, and restarts turned enforcement off.
- [root-command-locks-out-node](bug-root-command-locks-out-node.md): A command of root left a host key that the node could not read.
- [rotate-all-drops-limits](bug-rotate-all-drops-limits.md): `rotate all` replaced `disclosure_limit` and the other limits of `node.toml` with the defaults.
- [rotate-all-evicts-own-host](bug-rotate-all-evicts-own-host.md): The standby that `rotate all` removed got the new token key and evicted the host that ran the command.
- [rotation-during-change](bug-rotation-during-change.md): `rotate keys` beside a policy change broke a network's live peerings until a restart.
- [rotation-restarted-by-takeovers](bug-rotation-restarted-by-takeovers.md): `rotate keys` never finished while policy changes alternated between a network's hosts.
- [rotation-without-replication-warning](bug-rotation-without-replication-warning.md): `rotate` and `standby` gave no warning when their change was on one disk.
- [route-memory-never-released](bug-route-memory-never-released.md): Once watched routes had reached their memory limit, every new route was refused, even with none watched.
- [route-server-probes-by-reports](bug-route-server-probes-by-reports.md): A route server learned private peerings from reports.
- [route-server-reads-policy](bug-route-server-reads-policy.md): A route server and one customer read a network's whole policy.
- [router-mode-of-older-host-ignored](bug-router-mode-of-older-host-ignored.md): A router's mode that a host of 0.3.0 had acknowledged was ignored by upgraded hosts.
- [rtr-draft](bug-rtr-draft.md): The RTR listener violated draft-ietf-sidrops-8210bis in three ways.
- [rtr-marker-asn](bug-rtr-marker-asn.md): A leak with AS4294967295 in its path passed BIRD 3's filter.
- [rtr-marker-upgrade](bug-rtr-marker-upgrade.md): With the `bird-rtr.conf` of 0.5.0, a stale host overrode the fresh one.
- [rtr-source-address](bug-rtr-source-address.md): BIRD opened RTR from another address.
- [rtr-stale-kept-routes](bug-rtr-stale-kept-routes.md): A stale host's kept routes overrode the fresh host in BIRD 3.
- [search-passes-snapshot](bug-search-passes-snapshot.md): An upgraded leader never caught up a lagging follower of 0.3.0.
- [second-key-rotation-ignored](bug-second-key-rotation-ignored.md): `rotate keys` during an unfinished rotation reported new keys and kept the old ones.
- [second-move-after-revocation](bug-second-move-after-revocation.md): After a revocation, a second `move` from an old backup refilled the budget and enforced outdated settings.
- [second-recovery-repeats-voided-change](bug-second-recovery-repeats-voided-change.md): A second forced recovery committed the providers of a change that the first had voided.
- [second-upgrade-reverts-changes](bug-second-upgrade-reverts-changes.md): A second upgrade undid the changes since the downgrade.
- [secrets-at-excluded-standby](bug-secrets-at-excluded-standby.md): In a partition, one change of secrets at the excluded standby stopped both hosts.
- [serving-while-behind](bug-serving-while-behind.md): A host kept serving a network that was behind its other hosts, so that network's routers got `no_commitment` and did not fail over.
- [settings-coerce-null-and-integers](bug-settings-coerce-null-and-integers.md): `disclosure_limit = "null"` loaded as no limit, and `open_peerings = 2` as true.
- [shared-cluster-id](bug-shared-cluster-id.md): FRR routers with one cluster id cannot both use the valid route of a prefix with a leak (open).
- [shared-cluster-oscillation](bug-shared-cluster-oscillation.md): FRR routers with one cluster id flapped a prefix without end, and announced its leaks.
- [shared-cluster-stale-conflict](bug-shared-cluster-stale-conflict.md): A leak stayed in use for an FRR router with the same cluster id that was no longer an iBGP neighbor.
- [shared-failure-time](bug-shared-failure-time.md): After one failed question, the healthy neighbor of a stopped node was never asked again, and a provable leak was accepted.
- [shared-restore-loosens-budget](bug-shared-restore-loosens-budget.md): A restore on a shared host loosened its networks' limits.
- [short-partition-stops-enforcement](bug-short-partition-stops-enforcement.md): A partition of a few seconds stopped enforcement, and the API returned a mode that nobody had set.
- [slow-detour-hides-direct-link](bug-slow-detour-hides-direct-link.md): A slow link between two relays made every live question time out, although a direct link of 50 ms worked.
- [slow-host-loses-to-stopped-host](bug-slow-host-loses-to-stopped-host.md): A command failed at a stopped host, although the network's other host was only slow.
- [slow-leader-disk](bug-slow-leader-disk.md): A slow disk at the leader made hosts stale, and the healthy replicas never took over.
- [slow-link-between-relays](bug-slow-link-between-relays.md): A slow link between two relays made live questions time out, for 25 s or without end, although other routes were fast.
- [slow-link-hides-fast-route](bug-slow-link-hides-fast-route.md): Two slow links made every live question time out, although a route without delay existed.
- [slow-links-lose-leader](bug-slow-links-lose-leader.md): First records on slow links cost the log its leader again and again.
- [slow-relay-stays-in-use](bug-slow-relay-stays-in-use.md): One slow relay made every live question time out, without end, although the other relay was healthy.
- [small-sessions-exhaust-heap](bug-small-sessions-exhaust-heap.md): Small sessions exhausted the heap.
- [snapshot-offer-ignored](bug-snapshot-offer-ignored.md): A follower whose commit index was above the leader's snapshot could ignore the leader until the next snapshot.
- [spent-budget-unreachable-after-restart](bug-spent-budget-unreachable-after-restart.md): After a restart, a wholly spent budget of three hosts gave `unreachable` in place of `budget_exceeded`.
- [stale-alternative](bug-stale-alternative.md): In FRR a rejection beat a valid route with LLGR_STALE.
- [stale-customers-on-standby](bug-stale-customers-on-standby.md): A standby that was cut off from its committer decided routes from replaced customers, without end.
- [stale-leaker](bug-stale-leaker.md): A watched route that stayed a leak kept its former leaker, so an incident blamed a cleared network and an exemption covered another's leak.
- [stale-reads-after-pause](bug-stale-reads-after-pause.md): After a pause or a restart, a host returned a policy, tokens, enforcement settings and verdicts that had been replaced over 30 s before.
- [stale-result-own-hop](bug-stale-result-own-hop.md): A `stale_log` result omitted the hop to the verifier, unlike the protocol's layout.
- [stale-route-hides-ibgp-route](bug-stale-route-hides-ibgp-route.md): In BIRD a prefix with a leak stayed on a failed neighbor with long-lived graceful restart.
- [stall-empties-leak-measurement](bug-stall-empties-leak-measurement.md): One stall made `bench collusion` report that no leak without tokens was proven.
- [standby-commits-new-network](bug-standby-commits-new-network.md): A standby that started first became the committer of a new network, so a lab's roles depended on timing.
- [standby-keeps-pending-commitment-after-recovery](bug-standby-keeps-pending-commitment-after-recovery.md): After a forced recovery, a standby could keep a commitment pending that the committer had dropped.
- [standby-mode-undoes-later-mode](bug-standby-mode-undoes-later-mode.md): A standby's earlier router mode overrode a later mode at the upgrade.
- [standby-queue-dropped](bug-standby-queue-dropped.md): A rotation that was queued at a standby was dropped at the upgrade.
- [standby-queue-repeats-rotation](bug-standby-queue-repeats-rotation.md): A standby's import repeated a rotation over later ones.
- [standby-shrinks-querier-limit](bug-standby-shrinks-querier-limit.md): With a standby and a large `guess_limit`, a querier was refused after 3 of its 100 charges.
- [standby-tests-race-the-log](bug-standby-tests-race-the-log.md): Two tests of standbys failed now and then, because they did not wait for an append.
- [standby-waits-for-first-host](bug-standby-waits-for-first-host.md): After a second admission or a forced recovery, a current host waited for one that was gone.
- [start-order-discards-later-policy](bug-start-order-discards-later-policy.md): After a forced recovery, a committer that starts alone discards the later policy of a host that is down.
- [stop-logs-rejected-execution](bug-stop-logs-rejected-execution.md): A stop with a change in flight logged a `RejectedExecutionException` as an error.
- [store-without-checksum](bug-store-without-checksum.md): One flipped bit in `node.db` replaced all link tokens while the node was `ready`.
- [strict-mode-fails-open](bug-strict-mode-fails-open.md): Strict mode installed proven leaks past the limit, and on a node without the log.
- [strict-mode-suspended-settings](bug-strict-mode-suspended-settings.md): Strict mode admitted every route while its host lacked the enforcement settings.
- [suggest-route-server-peers](bug-suggest-route-server-peers.md): `policy suggest` made each peer behind a transparent route server a provider.
- [summary-only-leak](bug-summary-only-leak.md): In FRR a leak inside a `summary-only` aggregate was neither rejected nor listed.
- [suppress-fib-pending](bug-suppress-fib-pending.md): With FRR's `bgp suppress-fib-pending`, a rejection outlasted its leak (partly open).
- [suspension-ignores-tcp-loss](bug-suspension-ignores-tcp-loss.md): At 10% loss, relays gave up UDP for a TCP connection that lost as much.
- [tab-before-weight](bug-tab-before-weight.md): A tab before a table's weight made the weight the path's first AS.
- [takeover-voids-acknowledged-customer](bug-takeover-voids-acknowledged-customer.md): A concurrent change at a standby deleted an acknowledged customer.
- [takeover-voids-repetition](bug-takeover-voids-repetition.md): After a forced recovery, a takeover voids the repetition of an acknowledged policy, and keeps later customers.
- [test-port-races](bug-test-port-races.md): Five test classes bound a port that they had probed and released, so another socket could take it.
- [tests-fail-on-stalls](bug-tests-fail-on-stalls.md): A stalled process failed `SealedAnswersTest`, `BenchTest` and `StandbyLabTest` without a product bug.
- [third-host-refills-share](bug-third-host-refills-share.md): Adding a third host refilled one charge.
- [third-host-removal-revives-lost-policy](bug-third-host-removal-revives-lost-policy.md): `standby remove` of a third host at a standby with a lost epoch committed half of the lost policy.
- [token-export-wrong-neighbors](bug-token-export-wrong-neighbors.md): `tokens export` replaced the routers' file with no tokens, or with those of a change that had failed.
- [token-rotation-waits-twice](bug-token-rotation-waits-twice.md): With a standby whose disk hung, a sealing network's token rotation failed and still applied.
- [token-search-livelock](bug-token-search-livelock.md): After a hub revoked its tokens, leaks that carried its new tokens stayed unproven.
- [token-waits-for-tokenless-question](bug-token-waits-for-tokenless-question.md): A route with its link token timed out behind a question without one.
- [two-behind-hosts-never-start](bug-two-behind-hosts-never-start.md): Two hosts that were both behind the log never finished their start.
- [unbound-host-signs-with-old-keys](bug-unbound-host-signs-with-old-keys.md): `move`, or a standby's first start, during a key rotation locked the host out.
- [undecided-listing-exhausts-heap](bug-undecided-listing-exhausts-heap.md): Listing the undecided routes exhausted the heap.
- [undefined-aggregate-map](bug-undefined-aggregate-map.md): The upgrade steps could crash FRR 10.3 by naming `HOPPROOF-AGGREGATE` before it was defined.
- [unindented-listing](bug-unindented-listing.md): In a listing of BIRD or Junos without indentation, a prefix's further routes were refused.
- [unindexed-leak-stays-hidden](bug-unindexed-leak-stays-hidden.md): A leak that started while the index of leaks was full was never listed or notified, even when the index had emptied.
- [unit-ignores-data-disk](bug-unit-ignores-data-disk.md): The node's systemd unit did not allow for a data directory on another disk.
- [unknown-parameters](bug-unknown-parameters.md): `GET policy`, `status`, `metrics-credential`, `/status` and `/metrics` accepted unknown parameters.
- [unlogged-mode-lost-with-disk](bug-unlogged-mode-lost-with-disk.md): An old disk undoes an enforcement change that neither the log nor another host has received (open).
- [unproven-leak-ends-incident](bug-unproven-leak-ends-incident.md): An incident ended although the router announced its leak again.
- [unreadable-leader-history](bug-unreadable-leader-history.md): A leader that could not read its history could not be replaced, and no empty replica recovered.
- [unrecognized-aggregate](bug-unrecognized-aggregate.md): A rejection withdrew some aggregates without `HOPPROOF-AGGREGATE`, and the node did not alert (partly open).
- [unresolvable-alternative](bug-unresolvable-alternative.md): BIRD blackholed a prefix with a leak after another border router failed.
- [unresolved-global-next-hop](bug-unresolved-global-next-hop.md): In FRR a leak stayed, or a valid route is lost, if only the link-local next hop resolves (partly open).
- [unwritable-rejoin-file-stops-listener](bug-unwritable-rejoin-file-stops-listener.md): A host that could not write `rejoin.json` never opened its replication listener.
- [update-delay-waits-for-node](bug-update-delay-waits-for-node.md): With FRR's `update-delay`, a router that starts while a node is down has no route for the whole delay (open).
- [upgrade-deletes-only-host-key](bug-upgrade-deletes-only-host-key.md): The upgrade's last step could delete a host's only key.
- [upgrade-step-crashes-frr](bug-upgrade-step-crashes-frr.md): The upgrade step that deleted FRR's `HOPPROOF` lists and maps crashed FRR 10.3.
- [upgrade-step-empties-kernel-table](bug-upgrade-step-empties-kernel-table.md): The upgrade step that deleted FRR's `HOPPROOF` maps could empty the kernel table.
- [upgrade-step-replaces-own-policy](bug-upgrade-step-replaces-own-policy.md): The upgrade step for FRR replaced the operator's own policy with the example's.
- [upgrade-suspends-sealing](bug-upgrade-suspends-sealing.md): After an upgrade from 0.2.0, a standby suspended sealing for an old host that did not exist.
- [upgrade-test-shallow-clone](bug-upgrade-test-shallow-clone.md): The upgrade test failed in a shallow clone, and covered only 0.2.0.
- [upgraded-settings-lost-at-move](bug-upgraded-settings-lost-at-move.md): Current enforcement settings that 0.3.0 had written counted as lost at a `move`, once a standby was added.
- [upgraded-standby-lacks-base-seed](bug-upgraded-standby-lacks-base-seed.md): A standby's first backup after an upgrade from 0.3.0 expired at the node's next epoch.
- [upgraded-standby-misses-exclusion](bug-upgraded-standby-misses-exclusion.md): A standby that was upgraded during a partition ignored its exclusion.
- [uptime-keeps-outdated-verdict](bug-uptime-keeps-outdated-verdict.md): At half of all uptimes, an outdated verdict never expired.
- [verify-paused-node](bug-verify-paused-node.md): `verify --input` on a paused node refused about nine routes a second instead of giving up.
- [waiting-import-has-no-remedy](bug-waiting-import-has-no-remedy.md): A waiting import had no remedy if the policy was outdated too.
- [warm-up-deletes-rejoin-file](bug-warm-up-deletes-rejoin-file.md): A node's warm-up deleted the `rejoin.json` in its working directory, and could overwrite `admission.json`.
- [warm-up-discards-compiled-code](bug-warm-up-discards-compiled-code.md): A node discarded its compiled network code at the end of its warm-up, so its first traffic was slow.
- [warm-up-test-core-count](bug-warm-up-test-core-count.md): `WarmUpTest` always failed on fewer than 4 cores.
- [watcher-follows-restarted-host](bug-watcher-follows-restarted-host.md): The filter watcher loaded a restarted host's empty filter, although the standby had the facts.
- [watcher-keeps-old-credential](bug-watcher-keeps-old-credential.md): The watcher kept a rotated credential.
- [webhook-neighbor-role](bug-webhook-neighbor-role.md): Webhook notifications stated the verifier's relationship with its neighbor.
- [webhook-order](bug-webhook-order.md): Webhook notifications were reordered after an outage of the receiver.
- [webhook-order-after-restart](bug-webhook-order-after-restart.md): A restart reordered the webhook's notifications of one link.
- [wrong-clock-outlasts-itself](bug-wrong-clock-outlasts-itself.md): A wrong wall clock had effects that outlasted it.
