package org.hopproof.prover.migration;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.AccessChanges;
import org.hopproof.prover.state.AsnLists;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.HostChanges;
import org.hopproof.prover.state.NetworkOrigin;
import org.hopproof.prover.state.PolicyChanges;
import org.hopproof.prover.state.StateCipher;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.state.proto.CredentialHashes;
import org.hopproof.prover.state.proto.Keys;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.state.proto.Writer;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.Credentials;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the first record of one old network, or adds a standby's data to the record that another host has made. Thread-safe.
 *
 * <p>The record has the secrets and the commitment that the directory shows, and then the queued requests. It lists the
 * other bound hosts under an enrollment key that each can derive, and replaces with its own at its first start. If the store
 * lacks the directory's epoch, the record keeps the stored one, and the synchronizer waits for {@code policy set}.
 */
public final class NetworkImport implements NetworkOrigin {
    private static final Logger LOGGER = LoggerFactory.getLogger(NetworkImport.class);

    private static final String INVITATION_WARNING =
            "an invitation that no host has used ends with the upgrade; run 'hopproof standby add' again";

    /** The time of the request of {@link #withRevocation}, which follows all queued ones. */
    private static final long REVOCATION_MILLIS = Long.MAX_VALUE;

    /** When the local host may create the record. */
    enum Authority {
        /** Only if no other host is the committer, which is the one that has every change of customers. */
        COMMITTER,
        /** Always. The other hosts stay if the directory binds the local one. */
        TAKEOVER,
        /** Always, as the only host. */
        MOVE
    }

    private final OldHost source;
    private final OldNetwork network;
    private final List<OldRequest> queue;
    private final Fingerprint localHost;
    private final BudgetSettings configuredLimits;
    private final Authority authority;
    private final boolean supersedesCache;
    private final byte[] presharedKey;
    private final AtomicReference<@Nullable NetworkState> initialRecord = new AtomicReference<>();
    private final Set<String> warnings = new CopyOnWriteArraySet<>();

    NetworkImport(
            OldHost source,
            OldNetwork network,
            List<OldRequest> queue,
            Fingerprint localHost,
            BudgetSettings configuredLimits,
            Authority authority,
            boolean supersedesCache) {
        this.source = source;
        this.network = network;
        this.queue = queue;
        this.localHost = localHost;
        this.configuredLimits = configuredLimits;
        this.authority = authority;
        this.supersedesCache = supersedesCache;
        presharedKey = StateCipher.derivePresharedKey(convertSecrets(network.secrets()));
    }

    /** Returns the import for a standby whose committer is gone. */
    public NetworkImport withTakeover() {
        return new NetworkImport(
                source, network, queue, localHost, configuredLimits, Authority.TAKEOVER, supersedesCache);
    }

    /** Returns the import of data that is later than the host's cached record, as after a downgrade. */
    public NetworkImport withoutCache() {
        return new NetworkImport(source, network, queue, localHost, configuredLimits, authority, true);
    }

    @Override
    public boolean supersedesCache() {
        return supersedesCache;
    }

    public boolean isBackup() {
        return source.isBackup();
    }

    /**
     * Returns the import of secrets that are outdated while the log holds {@code loggedSequence}. It ends all access that
     * the missing change may have ended: credentials, tokens, other hosts and questions without a token.
     */
    public NetworkImport withRevocation(String routerCredential, String operatorCredential, long loggedSequence) {
        byte[] routerHash = Credentials.hash(routerCredential);
        byte[] value = ByteBuffer.allocate(2 * routerHash.length + Long.BYTES)
                .put(routerHash)
                .put(Credentials.hash(operatorCredential))
                .putLong(loggedSequence)
                .array();
        OldRequest revocation = new OldRequest(asn(), REVOCATION_MILLIS, OldRequest.Kind.REVOKE_ALL, value);
        List<OldRequest> extended =
                Stream.concat(queue.stream(), Stream.of(revocation)).toList();
        return new NetworkImport(
                source, network, extended, localHost, configuredLimits, Authority.MOVE, supersedesCache);
    }

    @Override
    public int asn() {
        return network.asn();
    }

    @Override
    public byte[] getPresharedKey() {
        return presharedKey;
    }

    /** Returns the stored keys, from which {@link WriterKey#deriveRecoveryIdentity} gives an imported record's recovery key. */
    public NetworkKeys getStoredKeys() {
        return Objects.requireNonNullElse(
                network.secrets().nextKeys(), network.secrets().keys());
    }

    /** Returns the latest stored secrets and policy without any check, for an operator whose import does not proceed. */
    public NetworkState readStoredState() {
        NetworkState state = convertSecrets(network.secrets());
        List<OldCommitment> rows = network.commitments();
        Policy policy = rows.isEmpty() ? network.initialPolicy() : network.getEditedPolicy(rows.get(rows.size() - 1));
        if (!rows.isEmpty()) {
            state = state.toBuilder()
                    .setCommitment(rows.get(rows.size() - 1).toCommitment())
                    .build();
        }
        return policy == null ? state : PolicyChanges.replacePolicy(state, policy, 0);
    }

    @Override
    public NetworkState findInitialRecord() {
        return initialRecord.updateAndGet(known -> known == null ? readStoredState() : known);
    }

    @Override
    public List<String> listWarnings() {
        return List.copyOf(warnings);
    }

    private void addWarning(String warning) {
        if (warnings.add(warning)) {
            LOGGER.warn("{}: {}", Asn.format(asn()), warning);
        }
    }

    @Override
    public NetworkState createRecord(Directory directory) {
        int index = directory.findIndex(asn());
        int committerIndex = directory.getCommitterIndex(index);
        if (authority == Authority.COMMITTER
                && committerIndex >= 0
                && committerIndex != directory.findHostIndex(localHost)) {
            throw new BadInputException(
                    "host " + directory.getHostFingerprint(committerIndex)
                            + " has made the last change and must be upgraded first; if it is gone, stop this node and run 'hopproof standby import'");
        }
        // A revocation clears the committer and the security sequence number, and keeps the count of bindings.
        boolean isReadmitted = committerIndex < 0 && directory.getBindingCount(index) > 0;
        if (authority == Authority.COMMITTER && isReadmitted && !wasOnlyHost(directory, index)) {
            throw new BadInputException(
                    "the network was revoked, so the log does not show which of its hosts has made the last change; stop"
                            + " the node of that host, and run 'hopproof standby import' there");
        }
        long sequence = directory.getSecuritySequence(index);
        OldSecrets secrets = selectSecrets(sequence);
        List<OldRequest> requests = OldRequest.listUnapplied(queue, secrets);
        // A root with a shape follows an import, and the changes of a record leave no trace in the directory.
        if ((secrets.lacksChange(sequence)
                        || secrets.lacksChange(network.missedSequence())
                        || directory.findRootShape(index) != null)
                && requests.stream().noneMatch(request -> request.citesSequence(sequence))) {
            throw new BadInputException(
                    "the log records a change of credentials, tokens, blocks or limits that this host's"
                            + " data lacks; import a standby's data or a newer backup, or stop this node and run 'hopproof rotate all'");
        }
        if (isReadmitted && authority != Authority.COMMITTER) {
            addWarning("the network was revoked, so the log does not show whether this data lacks a change of"
                    + " credentials, tokens, blocks or limits; unless it is the latest, run 'hopproof rotate all'");
        }
        List<Fingerprint> bound = States.listBoundHosts(directory, asn());
        List<Fingerprint> hosts = selectHosts(bound, secrets, requests);
        NetworkState state = addPolicy(convertSecrets(secrets), OldBudget.decode(secrets.budgetState()), directory);
        List<Fingerprint> payers =
                !secrets.listHosts().isEmpty() && secrets.listHosts().containsAll(bound) ? secrets.listHosts() : bound;
        long resetMillis = Stream.of(secrets, network.secrets())
                .mapToLong(version -> OldBudget.decode(version.budgetState()).resetMillis())
                .reduce(0, Math::max);
        state = LedgerSum.addLedgers(
                state,
                source,
                payers.isEmpty() ? List.of(localHost) : payers,
                resetMillis,
                directory,
                this::addWarning);
        List<Fingerprint> awaitedHosts =
                hosts.stream().filter(host -> !host.equals(localHost)).toList();
        state = SettingsImport.importSettings(
                state,
                source.getSettings(),
                isReadmitted ? secrets.listHosts() : bound,
                awaitedHosts,
                directory,
                this::addWarning);
        for (Fingerprint host : awaitedHosts) {
            state = HostChanges.putWriter(state, createEnrollmentEntry(host));
        }
        for (HostRecord host : secrets.hostRecords()) {
            state = HostChanges.putAddress(
                    state, host.fingerprint(), host.address().toString());
        }
        // A host that was ever removed or replaced knows the keys from which this one derives.
        if (directory.getBindingCount(index) == bound.size() && hosts.containsAll(bound)) {
            state = HostChanges.deriveRecoveryKey(state);
        } else {
            addWarning(
                    "earlier backups cannot restore this network, because it has had other hosts; run 'hopproof recovery-key create'");
        }
        state = state.toBuilder()
                .setSecuritySequence(sequence)
                .setHasAnnouncedOpenPeerings(States.getLimits(state).openPeerings())
                .build();
        for (OldRequest request : requests) {
            state = convertRequest(request).update().apply(state, new Change.Context(directory, 0, new SecureRandom()));
        }
        return RecordSizeLimit.fitRecord(state, this::addWarning);
    }

    private boolean wasOnlyHost(Directory directory, int index) {
        return directory.getBindingCount(index) == 1
                && network.secrets().listHosts().size() <= 1;
    }

    /** Returns the pending secrets if the log has accepted their {@code loggedSequence}. */
    private OldSecrets selectSecrets(long loggedSequence) {
        OldSecrets pending = network.pendingSecrets();
        return pending != null && pending.sequence() == loggedSequence ? pending : network.secrets();
    }

    private List<Fingerprint> selectHosts(List<Fingerprint> bound, OldSecrets secrets, List<OldRequest> requests) {
        List<Fingerprint> hosts = new ArrayList<>(secrets.listHosts());
        hosts.retainAll(authority != Authority.MOVE && bound.contains(localHost) ? bound : List.of());
        for (OldRequest request : requests) {
            hosts.removeIf(request::removesHost);
        }
        if (bound.isEmpty() && secrets.listHosts().size() > 1) {
            addWarning(
                    "the directory binds none of the other hosts, so they are dropped; run 'hopproof standby add' again");
        } else if (!bound.containsAll(secrets.listHosts())
                || requests.stream().anyMatch(request -> request.kind() == OldRequest.Kind.ADD_HOSTS)) {
            addWarning(INVITATION_WARNING);
        }
        hosts.add(localHost);
        return hosts.stream().distinct().toList();
    }

    private static Change convertRequest(OldRequest request) {
        return switch (request.kind()) {
            case ROUTER_CREDENTIAL -> AccessChanges.replaceCredentialHash(Access.ROUTER, request.getHash(0));
            case OPERATOR_CREDENTIAL -> AccessChanges.replaceCredentialHash(Access.OPERATOR, request.getHash(0));
            case KEY_ROTATION -> AccessChanges.rotateKeys(NetworkKeys.fromBytes(request.value()));
            case REVOKE_ALL ->
                AccessChanges.replaceCredentialHash(Access.ROUTER, request.getHash(0))
                        .andThen(AccessChanges.replaceCredentialHash(Access.OPERATOR, request.getHash(1)))
                        .andThen(AccessChanges.closeBudget());
            case ADD_HOSTS, REMOVE_HOST -> Change.of((state, context) -> state);
        };
    }

    /** Returns a record that lists only the local host. An unfinished rotation is finished. */
    private NetworkState convertSecrets(OldSecrets secrets) {
        NetworkKeys current = Objects.requireNonNullElse(secrets.nextKeys(), secrets.keys());
        List<ByteString> retired = Stream.concat(
                        network.retiredKeys().stream(),
                        Stream.of(network.secrets().keys(), secrets.keys()))
                .map(States::getSigningSecret)
                .distinct()
                .filter(secret -> !secret.equals(States.getSigningSecret(current)))
                .toList();
        List<Integer> ledgerBlocks = source.listAccounts(asn()).stream()
                .flatMap(account -> account.blockedQueriers.stream())
                .toList();
        var budget = OldBudget.decode(secrets.budgetState()).config();
        return NetworkState.newBuilder()
                .setFormatVersion(States.FORMAT_VERSION)
                .setAsn(asn())
                .addWriters(Writer.newBuilder()
                        .setFingerprint(ByteString.copyFrom(localHost.toBytes()))
                        .setConfiguredLimits(States.toLimits(configuredLimits)))
                .setKeys(Keys.newBuilder()
                        .setSecret(ByteString.copyFrom(current.toBytes()))
                        .addAllRetiredSigningSecrets(retired)
                        .setIsEpochDue(secrets.nextKeys() != null))
                .setCredentials(CredentialHashes.newBuilder()
                        .setRouter(ByteString.copyFrom(secrets.routerHash()))
                        .setOperator(ByteString.copyFrom(secrets.operatorHash())))
                .setBudget(budget.toBuilder()
                        .clearBlockedQueriers()
                        .addAllBlockedQueriers(AsnLists.computeUnion(budget.getBlockedQueriersList(), ledgerBlocks)))
                .setIsSealingEnabled(network.isInitiallySealing())
                .build();
    }

    private NetworkState addPolicy(NetworkState state, OldBudget budget, Directory directory) {
        OldCommitment row = selectCommitment(
                new AutomaticEpochs(network, budget, States.getLimits(state).disclosureLimit() != null, directory),
                directory);
        if (row == null) {
            Policy initialPolicy = network.initialPolicy();
            return initialPolicy == null ? state : PolicyChanges.replacePolicy(state, initialPolicy, 0);
        }
        return PolicyChanges.replacePolicy(state, network.getEditedPolicy(row), 0).toBuilder()
                .setCommitment(row.toCommitment())
                .setIsSealingEnabled(row.isSealingEnabled())
                .setIsClaimSuspended(row.isClaimSuspended(directory))
                .build();
    }

    /** Returns the directory's commitment, or a later one that the log has lost, or else the latest stored one. */
    private @Nullable OldCommitment selectCommitment(AutomaticEpochs automaticEpochs, Directory directory) {
        int index = directory.findIndex(asn());
        List<OldCommitment> rows = network.commitments();
        OldCommitment latest = rows.isEmpty() ? null : rows.get(rows.size() - 1);
        if (latest != null
                && latest.epoch() > directory.getLastEpoch(index)
                && ByteBuffer.wrap(latest.root()).getLong() == network.loggedRootPrefix()) {
            return latest;
        }
        for (OldCommitment row : rows) {
            // After a revocation the directory has only the number of the last epoch.
            if (directory.getRoot(index).length == 0
                    ? row.epoch() == directory.getLastEpoch(index)
                    : Arrays.equals(row.root(), directory.getRoot(index))) {
                return row;
            }
        }
        Policy initialPolicy = network.initialPolicy();
        // If a provider was not listed at the first epoch, as none is under leaf count 0, the claim is suspended since.
        Stream<OldCommitment> bases = latest != null || initialPolicy == null
                ? rows.stream()
                : Stream.of(directory.getLeafCount(index), 0)
                        .map(leafCount -> AutomaticEpochs.createInitialRow(network, initialPolicy, leafCount));
        return bases.map(automaticEpochs::deriveLoggedEpoch)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(latest);
    }

    private WriterKey deriveEnrollmentKey(Fingerprint host) {
        return new WriterKey(
                host,
                ByteString.copyFrom(presharedKey)
                        .concat(ByteString.copyFrom(host.toBytes()))
                        .toByteArray());
    }

    private Writer createEnrollmentEntry(Fingerprint host) {
        return deriveEnrollmentKey(host).toWriter(Writer.Role.HOST);
    }

    @Override
    public List<WriterKey> listEnrollmentKeys() {
        return List.of(deriveEnrollmentKey(localHost));
    }

    @Override
    public NetworkState enrollHost(NetworkState state, Change.Context context) {
        if (!state.getWritersList().contains(createEnrollmentEntry(localHost))) {
            // This host has created the record.
            return state;
        }
        if (!Arrays.equals(
                States.getPolicy(readStoredState()).customers(),
                States.getPolicy(state).customers())) {
            addWarning(
                    "this host had other customers than the network's record; check them with 'hopproof policy show'");
        }
        NetworkState enrolled = SettingsImport.enrollSettings(
                LedgerSum.addFreeSubjects(state, source), source.getSettings(), localHost, this::addWarning);
        // A queued revocation overrides the limits in effect, which must include those of this host.
        enrolled = HostChanges.putWriter(
                enrolled,
                createEnrollmentEntry(localHost).toBuilder()
                        .setConfiguredLimits(States.toLimits(configuredLimits))
                        .build());
        return RecordSizeLimit.fitRecord(applyStandbyQueue(enrolled, context), this::addWarning);
    }

    /**
     * Applies each queued rotation only if the record still has a secret that it would replace at this host. Otherwise it
     * may have been applied before, as after the restore of a backup, and would bring back a revoked secret.
     */
    private NetworkState applyStandbyQueue(NetworkState state, Change.Context context) {
        OldSecrets secrets = selectSecrets(state.getSecuritySequence());
        NetworkState local = convertSecrets(secrets);
        NetworkState updated = state;
        for (OldRequest request : OldRequest.listUnapplied(queue, secrets)) {
            if (request.timeMillis() == REVOCATION_MILLIS) {
                continue;
            }
            List<ByteString> replaced = request.listReplacedSecrets(local);
            if (replaced.isEmpty() || !Collections.disjoint(replaced, request.listReplacedSecrets(updated))) {
                updated = applyStandbyRequest(updated, request, context);
            } else {
                addWarning("a rotation that was queued at this host is skipped, because the network has replaced that"
                        + " secret since; if this host's profiles are refused, run 'hopproof rotate credential', and"
                        + " repeat a 'rotate all' that has not taken effect");
            }
            local = convertRequest(request).update().apply(local, context);
        }
        return updated;
    }

    /** Applies a request that was queued at this host to the record of another. */
    private NetworkState applyStandbyRequest(NetworkState state, OldRequest request, Change.Context context) {
        if (request.kind() == OldRequest.Kind.ADD_HOSTS) {
            addWarning(INVITATION_WARNING);
        }
        NetworkState updated = convertRequest(request).update().apply(state, context);
        for (Fingerprint host : States.listHosts(state)) {
            if (!host.equals(localHost) && request.removesHost(host)) {
                updated = HostChanges.removeHost(host).update().apply(updated, context);
            }
        }
        return updated;
    }
}
