/**
 * A network's private state: one encrypted record, which the log's replicas hold in a compare-and-swap register. Hosts
 * are caches of it, and do not talk to each other.
 *
 * <ul>
 *   <li>{@code network_state.proto} defines the record, and {@link org.hopproof.prover.state.StateCipher} encrypts it.
 *   <li>A {@link org.hopproof.prover.state.Change} is a function from one record to the next. {@code PolicyChanges},
 *       {@code AccessChanges}, {@code HostChanges}, {@code EnforcementChanges} and {@code Ledgers} create them.
 *   <li>{@link org.hopproof.prover.state.CommandPlanner} derives the public commands that go with a record.
 *   <li>{@link org.hopproof.prover.state.StateSynchronizer} is the protocol, without threads or I/O.
 *   <li>{@link org.hopproof.prover.state.StateDriver} runs it against the log and the {@link
 *       org.hopproof.prover.state.StateCache}, in the data directory.
 *   <li>An {@link org.hopproof.prover.state.AccessFile} lets a host, a recovery key or an invitation open the records.
 * </ul>
 *
 * <p>The invariants, which {@code StateSimulationTest} checks:
 *
 * <ol>
 *   <li>Without a rollback of the log, changes are linearizable and atomic. A failed change precedes the next
 *       acknowledged one, or never applies.
 *   <li>The directory's root is the record's root, or empty after a revocation. A host serves only while they agree.
 *   <li>A host serves a record only within 25 s of sending a sync that confirmed it.
 *   <li>A host replaces its cache only with a committed record that includes it. Records are never merged.
 *   <li>An answer that costs a charge or a disclosure leaves only after its record is committed.
 *   <li>A change that needs no public command leaves no trace in the directory.
 *   <li>Only the writers that a record lists can decrypt or replace it.
 * </ol>
 */
package org.hopproof.prover.state;
