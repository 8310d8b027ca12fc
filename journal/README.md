# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. It describes the code of its time;
the [manual](../docs/README.md) describes the present.

## Commitments and privacy

- [commitment-tree](commitment-tree.md): A Merkle tree of arity 3 with a leaf for every listed ASN.
- [peer-claims](peer-claims.md): A peering opens only with pads that a link token releases.
- [charged-quarter](charged-quarter.md): Only a secret quarter of the non-neighbors costs budget.
- [collusion](collusion.md): One limit on wrong guesses, shared by all queriers. Its first benchmark and budget are **superseded** by [charged-quarter](charged-quarter.md).
- [answer-tokens](answer-tokens.md): Only a `provider` answer renews an answer token. Its public subjects and secret limits are **superseded** by [charged-quarter](charged-quarter.md).
- [budget-ledger](budget-ledger.md): A charge waits for the disk and for a checkpoint in the log. Its barrier for free answers is **superseded** by [charged-quarter](charged-quarter.md).
- [customer-cone](customer-cone.md): Answering only the customer cone was rejected.
- [subject-limit](subject-limit.md): A cap on each client's subjects without a token. **Superseded.** The cap was removed, because it let leaks pass.
- [stripped-routes](stripped-routes.md): What the default budget proves on routes without tokens.
- [privacy-review](privacy-review.md): A model's review of the encryption and the guarantees.
- [sealed-answer-review](sealed-answer-review.md): A model's review of sealed answers.

## Provers and standbys

- [pending-tree](pending-tree.md): A question names the root, so that a standby can answer a new epoch without the log.
- [read-barrier](read-barrier.md): A host catches up with the log and the other hosts before an operator's read.
- [commit-recovery](commit-recovery.md): One thread reconciles the store with the log.
- [standby-replication](standby-replication.md): Up to three hosts share a network's tree and secrets. Its order of a change's steps is **superseded** by [fenced-changes](fenced-changes.md).
- [fenced-changes](fenced-changes.md): Each policy change is one fenced value.

## The log

- [log-library](log-library.md): MicroRaft, not Ratis.
- [log-recovery](log-recovery.md): A replica with a possibly old disk recovers before it votes. Its recovery at every start is **superseded** by [log-restart](log-restart.md).
- [log-restart](log-restart.md): A marker in memory lets a restarted process rejoin at once.
- [log-replay](log-replay.md): A restarted replica builds one directory for all stored entries.
- [log-fan-out](log-fan-out.md): Only the receiving replica verifies a signature.
- [snapshot-digest](snapshot-digest.md): A second replica confirms a snapshot.
- [directory-hosts](directory-hosts.md): Host slots, fences, routes and relays in the directory.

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
- [small-node](small-node.md): The start and the memory of one network on 2 cores.
- [steady-latency](steady-latency.md): Pauses and pacing under a light load, and one fast router.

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

## Tests and measurements

- [operator-guide](operator-guide.md): A test runs the operator guide word for word.
- [lab-launcher](lab-launcher.md): One launcher for a lab and for many machines.
- [lab-faults](lab-faults.md): Network faults without privileges.
- [fault-history](fault-history.md): A binary record of what clients saw, and its checker.
- [simulation](simulation.md): Real components under faults in virtual time.
- [suite-duration](suite-duration.md): The test suite waits for its modules in turn, not for installation.
- [promise-check](promise-check.md): An independent check of the promises.
- [generated-topology](generated-topology.md): The generated graph, its routes and the oracle.
- [benchmark-workloads](benchmark-workloads.md): Workloads and expected verdicts are prepared before a phase.
- [load-generator](load-generator.md): A load generator that is not the bottleneck.
- [adoption](adoption.md): The value of partial adoption is computed, and checked in two labs.
- [performance-0.1.0](performance-0.1.0.md): The figures of release 0.1.0. **Superseded** by [performance-history](performance-history.md).
- [performance-history](performance-history.md): The figures of commit 605fa24. **Superseded** by [performance](../docs/reference/performance.md).
- [performance-0.3.0](performance-0.3.0.md): Release 0.3.0 against 0.2.0 and the first version, and the figures of commits 3e015ca, 896ac7d and 6530279.
