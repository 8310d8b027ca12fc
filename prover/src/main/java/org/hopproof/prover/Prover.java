package org.hopproof.prover;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.client.LogView;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.prover.budget.Budget;
import org.hopproof.prover.budget.BudgetState;
import org.hopproof.prover.budget.LinkTokenList;
import org.hopproof.prover.replication.CustomerChange;
import org.hopproof.prover.replication.Partner;
import org.hopproof.prover.replication.PartnerTable;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.NetworkSecrets;
import org.hopproof.prover.store.ProviderClaim;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/** One network's commitments, as its verifier, its operator and the event loops see them. Thread-safe; never blocks. */
public final class Prover {
    private static final int CHANGE_TIMEOUT_SECONDS = 20;
    private static final int MAX_QUEUED_CHANGE_COUNT = 256;

    private final QuestionCounters questionCounters;
    private final int groupIndex;
    private final int asn;
    private final Consumer<ChangeRequest> committer;
    private final PartnerTable partnerTable;
    private final LogMirror mirror;
    private final AtomicLong credentialVersion;
    private final Semaphore queueSlots = new Semaphore(MAX_QUEUED_CHANGE_COUNT);
    private volatile StoredNetwork network;
    private volatile @Nullable Budget budget;
    private volatile ProverStatus status = ProverStatus.of(ProverStatus.State.STARTING, 0);
    private volatile @Nullable CommittedPolicy current;
    private volatile List<CommittedPolicy> answerable = List.of();
    private volatile boolean isOutdated;
    private volatile @Nullable Fingerprint committerHost;
    private volatile List<Partner> partners;
    private volatile List<Fingerprint> mergedHosts = List.of();
    private volatile boolean isLastChangeReplicated;
    private volatile InSyncStatus inSyncStatus = InSyncStatus.INITIAL;

    /** A version of the secrets with the credentials of the queued requests, which the profiles hold already. */
    private volatile @Nullable NetworkSecrets queuedSecrets;

    /** The secrets that the budget follows. Written under this object's lock. */
    private volatile @Nullable NetworkSecrets appliedSecrets;

    /** The hosts among which the budget was last divided. Guarded by this object's lock. */
    private List<HostRecord> shareHosts;

    /** The secrets of the last {@link #updateCredentialVersion}; null if they were outdated. */
    private @Nullable NetworkSecrets announcedSecrets;

    Prover(
            StoredNetwork network,
            Consumer<ChangeRequest> committer,
            PartnerTable partnerTable,
            LogMirror mirror,
            AtomicLong credentialVersion,
            QuestionCounters questionCounters,
            int groupIndex) {
        this.questionCounters = questionCounters;
        this.groupIndex = groupIndex;
        this.network = network;
        this.committer = committer;
        this.partnerTable = partnerTable;
        this.mirror = mirror;
        announcedSecrets = network.secrets();
        shareHosts = network.secrets().hosts();
        this.credentialVersion = credentialVersion;
        asn = network.asn();
        partners = partnerTable.assignHosts(asn, network.secrets().hosts());
    }

    public int getAsn() {
        return asn;
    }

    /** Returns the number of hop questions put to this network since the host started. */
    public long getReceivedQuestionCount() {
        return questionCounters.getCount(groupIndex);
    }

    int getGroupIndex() {
        return groupIndex;
    }

    public ProverStatus getStatus() {
        return status;
    }

    /** Returns what {@code credential} permits; null if it is not one of this network, or may have been replaced. */
    public @Nullable Access authenticate(String credential) {
        NetworkSecrets secrets = findCurrentSecrets();
        if (secrets == null) {
            return null;
        }
        Access access = secrets.authenticate(credential);
        NetworkSecrets queued = queuedSecrets;
        return access == null
                        && queued != null
                        && queued.version().sequence() == secrets.version().sequence()
                ? queued.authenticate(credential)
                : access;
    }

    void setQueuedSecrets(NetworkSecrets secrets) {
        queuedSecrets = secrets;
    }

    /** Returns the credential that opens only the host's metrics; null if it may have been replaced. */
    public @Nullable String findMetricsCredential() {
        NetworkSecrets secrets = findCurrentSecrets();
        return secrets == null ? null : secrets.deriveMetricsCredential();
    }

    /**
     * Returns the stored secrets that the mirror shows as current, also if the committer has yet to promote them; null if
     * the store lacks them.
     */
    private @Nullable NetworkSecrets findCurrentSecrets() {
        // Read before the network, which holds a pending change before the log does.
        LoggedNetwork logged = LoggedNetwork.find(mirror.getView().directory(), asn);
        StoredNetwork promoted = logged == null ? network : logged.promoteSecrets(network);
        return isOutdated || (logged != null && logged.isOutdated(promoted)) ? null : promoted.secrets();
    }

    /** Raises {@link ProverUnavailableException} if the prover accepts no credential because its store is outdated. */
    public void checkCredentialsCurrent() {
        if (isOutdated()) {
            ProverStatus.State state =
                    hasPartners() ? ProverStatus.State.CATCHING_UP : ProverStatus.State.SECRETS_OUTDATED;
            throw isOutdated
                    ? createUnavailable()
                    : createFailure(ProverStatus.of(state, 0).describeCause());
        }
    }

    /** Returns all hosts of the network; none if it has no standby. */
    public List<NetworkHost> getHosts() {
        List<Partner> known = partners;
        return network.secrets().hosts().stream()
                .map(host -> {
                    Optional<Partner> partner = known.stream()
                            .filter(candidate -> candidate.getHost().equals(host))
                            .findFirst();
                    return new NetworkHost(
                            host.address(),
                            host.fingerprint(),
                            partner.isEmpty(),
                            host.fingerprint().equals(committerHost),
                            partner.map(Partner::isUp).orElse(true),
                            partner.map(other -> other.hasCopy(asn))
                                    .orElse(status.epoch() > 0 && inSyncStatus.isInSync()));
                })
                .toList();
    }

    /** Returns whether every other host of the network has confirmed the last acknowledged change. */
    public boolean isReplicated() {
        return isLastChangeReplicated || hasAllCopies();
    }

    boolean hasAllCopies() {
        return partners.stream().allMatch(partner -> partner.hasCopy(asn));
    }

    /** Raises {@link ProverUnavailableException} before the first log sync, which the ledger's recovery needs. */
    public Budget getBudget() {
        Budget opened = budget;
        if (opened == null) {
            throw createUnavailable();
        }
        return opened;
    }

    /**
     * Returns the current commitment, one superseded in the last 60 s, or one that is on disk and is being appended.
     * Only the log says which is current.
     */
    public @Nullable CommittedPolicy findCommitted(int epoch) {
        CommittedPolicy committed = current;
        if (committed != null && committed.getEpoch() == epoch) {
            return committed;
        }
        List<CommittedPolicy> candidates = answerable;
        for (int i = candidates.size() - 1; i >= 0; i--) {
            if (candidates.get(i).getEpoch() == epoch) {
                return candidates.get(i);
            }
        }
        return null;
    }

    public @Nullable CommittedPolicy findCurrent() {
        return current;
    }

    @Nullable
    Budget findBudget() {
        return budget;
    }

    /** Returns the commitment that the log holds, or raises {@link ProverUnavailableException}. */
    public CommittedPolicy getCurrent() {
        CommittedPolicy committed = current;
        if (committed == null) {
            throw createUnavailable();
        }
        return committed;
    }

    /** Returns whether the policy names {@code neighborAsn}. Before a sync with the log, it reads the latest saved one. */
    public boolean isNeighborListed(int neighborAsn) {
        CommittedPolicy committed = current;
        Policy saved = committed == null ? network.findLatestPolicy() : committed.policy();
        return saved != null && saved.getRelation(neighborAsn) != Relation.NONE;
    }

    /** Returns the policy that the log's root commits to, or raises {@link ProverUnavailableException}. */
    public Policy getPolicy() {
        return getCurrent().policy();
    }

    /**
     * Commits {@code policy} and returns its epoch once a majority of the log's replicas have it. If only customers
     * differ, the epoch stays. A standby takes over for any other change. If it cannot ask the committer, it refuses a
     * change of customers alone, and takes over to repeat the policy.
     * The future fails with a {@link BadInputException} or a {@link ProverUnavailableException}; after a timeout the
     * change may take effect until a later one is acknowledged.
     */
    public CompletableFuture<Integer> setPolicy(Policy policy) {
        return computePolicy(() -> policy, null);
    }

    /** Like {@link #setPolicy}, with the result of {@code update} on the policy that earlier changes leave. */
    public CompletableFuture<Integer> updatePolicy(UnaryOperator<Policy> update) {
        return updatePolicy(update, new int[0]);
    }

    /** Like {@link #updatePolicy(UnaryOperator)}, with the {@code namedCustomers} of {@link #computePolicy}. */
    public CompletableFuture<Integer> updatePolicy(UnaryOperator<Policy> update, int @Nullable [] namedCustomers) {
        return computePolicy(() -> update.apply(getPolicy()), namedCustomers);
    }

    /**
     * Like {@link #setPolicy}, but calls {@code policy} once the earlier changes are resolved. It overrides what an
     * unreachable host has saved about {@code namedCustomers}, or about all customers if that is null.
     */
    public CompletableFuture<Integer> computePolicy(Supplier<Policy> policy, int @Nullable [] namedCustomers) {
        return submitChange(result -> new ChangeRequest.OfPolicy(asn, policy, namedCustomers, result));
    }

    /**
     * Returns the tokens that the network's routers should attach. They have second halves only while sealing is
     * enabled, because a verifier that sees both halves sends a lookup before it asks live. Raises {@link
     * ProverUnavailableException} if the host lacks the committed policy, which lists the neighbors.
     */
    public LinkTokenList exportLinkTokens() {
        CommittedPolicy committed = getCurrent();
        return getBudget()
                .exportLinkTokens(
                        committed.policy().getNeighbors(),
                        committed.getMetadata().isSealingEnabled());
    }

    /**
     * Turns sealing on or off for all hosts of the network, and returns the new epoch that holds the choice. Turning it
     * on fails unless every host is known to store the setting.
     */
    public CompletableFuture<Integer> setSealing(boolean isEnabled) {
        return submitChange(result -> new ChangeRequest.OfMetadata(
                asn,
                metadata -> {
                    if (isEnabled) {
                        checkHostsUpgraded("the sealing setting");
                    }
                    return metadata.withSealing(isEnabled);
                },
                result));
    }

    /** Commits a new epoch that claims that no provider is outside its tree. Fails if the directory lacks a provider. */
    public CompletableFuture<Integer> resetProviderClaim() {
        return submitChange(result -> new ChangeRequest.OfMetadata(
                asn,
                metadata -> {
                    CommittedPolicy committed = getCurrent();
                    IntStream.of(committed.policy().providers())
                            .filter(provider -> committed.findIndex(provider) < 0)
                            .findFirst()
                            .ifPresent(provider -> {
                                throw new BadInputException("the directory does not list the provider "
                                        + Asn.format(provider) + "; ask the federation operator to list it");
                            });
                    checkHostsUpgraded("the provider claim");
                    return metadata.withProviderClaim(ProviderClaim.ACTIVE);
                },
                result));
    }

    /**
     * Raises {@link ProverUnavailableException} unless every partner has reported version 0.3.0 or later. The stored
     * flag is not enough, because it also covers a new standby that has not connected yet.
     */
    private void checkHostsUpgraded(String settingName) {
        for (Partner partner : partners) {
            if (!partner.isUpgraded(false)) {
                boolean isVersionUnknown = partner.isUpgraded(true);
                throw createFailure("the host at " + partner.getHost().address()
                        + (isVersionUnknown ? " has not reported its version and may run" : " runs")
                        + " version 0.2.0, which would drop " + settingName + ". Nothing has changed; "
                        + (isVersionUnknown ? "start" : "upgrade")
                        + " that host, or remove it with 'hopproof standby remove'");
            }
        }
    }

    CompletableFuture<Boolean> applyForwardedChange(CustomerChange change) {
        return submitChange(result -> new ChangeRequest.Forwarded(asn, change, result))
                .thenApply(epoch -> epoch > 0);
    }

    CompletableFuture<?> grantHandover(int fence) {
        return submitChange(result -> new ChangeRequest.OfHandover(asn, fence, result));
    }

    /** Returns null if this host is the committer, or the secrets no longer list the committer. */
    @Nullable
    Partner findCommitterPartner() {
        return partners.stream()
                .filter(partner -> partner.getHost().fingerprint().equals(committerHost))
                .findFirst()
                .orElse(null);
    }

    /** Returns whether no host runs version 0.2.0. The store answers for a host that has not been heard yet. */
    boolean areHostsUpgraded() {
        return partners.stream().allMatch(partner -> partner.isUpgraded(network.isUpgraded()));
    }

    /** Records a change of the secrets in the log, and completes once it is in effect. It fails like {@link #setPolicy}. */
    CompletableFuture<Integer> updateSecrets(UnaryOperator<NetworkSecrets> update) {
        return submitChange(result -> new ChangeRequest.OfSecrets(asn, update, result));
    }

    private CompletableFuture<Integer> submitChange(Function<CompletableFuture<Integer>, ChangeRequest> request) {
        if (!queueSlots.tryAcquire()) {
            return CompletableFuture.failedFuture(createFailure(
                    "the limit of " + MAX_QUEUED_CHANGE_COUNT + " unacknowledged changes is reached; try again"));
        }
        CompletableFuture<Integer> result = new CompletableFuture<>();
        committer.accept(request.apply(result));
        return result.orTimeout(CHANGE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .whenComplete((epoch, failure) -> queueSlots.release())
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure.getCause() instanceof TimeoutException
                                ? createIndeterminate(
                                        "the log did not acknowledge the change in " + CHANGE_TIMEOUT_SECONDS + " s")
                                : failure));
    }

    /** Returns an exception that names the operator's remedy, or else the wait for the log. */
    public ProverUnavailableException createUnavailable() {
        return createFailure(status.describeCause());
    }

    ProverUnavailableException createIndeterminate(String cause) {
        return createFailure(cause
                + "; the change may still take effect, so check with 'hopproof policy show' or 'hopproof budget show'");
    }

    ProverUnavailableException createFailure(String message) {
        return new ProverUnavailableException(Asn.format(asn) + ": " + message);
    }

    StoredNetwork getNetwork() {
        return network;
    }

    void setNetwork(StoredNetwork newNetwork) {
        NetworkSecrets previous = network.secrets();
        network = newNetwork;
        if (!previous.hosts().equals(newNetwork.secrets().hosts())) {
            partners = partnerTable.assignHosts(asn, newNetwork.secrets().hosts());
        }
        updateCredentialVersion();
    }

    /** Puts the stored secrets into effect, unless the log shows them to be outdated. For the committer's thread. */
    void applyLog(@Nullable Fingerprint loggedCommitter, boolean isBehindLog) {
        committerHost = loggedCommitter;
        isOutdated = isBehindLog;
        applySecrets();
        updateCredentialVersion();
    }

    /** Makes the budget follow the secrets that the mirror shows as current. Returns false if the store lacks them. */
    boolean applySecrets() {
        NetworkSecrets secrets = findCurrentSecrets();
        return secrets != null && (secrets.equals(appliedSecrets) || applyChangedSecrets());
    }

    /** Reads the secrets again under the lock, so that a slow thread cannot put older ones back. */
    private synchronized boolean applyChangedSecrets() {
        NetworkSecrets secrets = findCurrentSecrets();
        Budget opened = budget;
        if (secrets != null && opened != null) {
            configureBudget(opened, secrets);
        }
        return secrets != null;
    }

    /** Has open sessions authenticated again if the accepted credentials have changed since the last call. */
    synchronized void updateCredentialVersion() {
        NetworkSecrets secrets = findCurrentSecrets();
        if (announcedSecrets != null && (secrets == null || !secrets.hasSameCredentials(announcedSecrets))) {
            credentialVersion.incrementAndGet();
        }
        announcedSecrets = secrets;
    }

    boolean isOutdated() {
        return findCurrentSecrets() == null;
    }

    List<Partner> getPartners() {
        return partners;
    }

    /** Records that a copy from {@code sender} is merged. For the committer's thread. */
    void recordMerge(Fingerprint sender) {
        if (!mergedHosts.contains(sender)) {
            mergedHosts = Stream.concat(mergedHosts.stream(), Stream.of(sender)).toList();
        }
    }

    /** Returns whether a copy from each other host was merged since this host started. */
    boolean hasMergedAllPartners() {
        return partners.stream()
                .allMatch(partner -> mergedHosts.contains(partner.getHost().fingerprint()));
    }

    /** Returns whether a wait that began {@code elapsedNanos} ago for the first copy from each other host goes on. */
    boolean isWaitingForMerges(long elapsedNanos) {
        return partners.stream()
                .anyMatch(partner ->
                        !mergedHosts.contains(partner.getHost().fingerprint()) && partner.isAwaited(elapsedNanos));
    }

    /** Returns whether another host is the committer, and is unreachable or has sent no copy since this host started. */
    boolean lacksCommitterCopy() {
        Partner committer = findCommitterPartner();
        return committer != null
                && (committer.isDown()
                        || !mergedHosts.contains(committer.getHost().fingerprint()));
    }

    boolean hasPartners() {
        return !partners.isEmpty();
    }

    void copyToPartners() {
        partners.forEach(partner -> partner.markChanged(asn));
    }

    void copyToPartnersExcept(Fingerprint source) {
        partners.stream()
                .filter(partner -> !partner.getHost().fingerprint().equals(source))
                .forEach(partner -> partner.markChanged(asn));
    }

    /** Returns whether a change that began {@code elapsedNanos} ago still waits for a host to confirm its copy. */
    boolean isWaitingForCopies(long elapsedNanos) {
        return partners.stream().anyMatch(partner -> !partner.hasCopy(asn) && partner.isAwaited(elapsedNanos));
    }

    /** Returns whether the committer still has time to finish a change that it began {@code elapsedNanos} ago. */
    boolean isWaitingForCommitter(long elapsedNanos) {
        Partner partner = findCommitterPartner();
        return partner != null && partner.isAwaited(elapsedNanos);
    }

    /** Completes with the view of a sync that is sent after this call. */
    CompletableFuture<LogView> syncLog() {
        return mirror.syncNow();
    }

    /** Completes once {@code copy} is merged, which needs a directory that is as new as it. */
    CompletableFuture<Void> mergeFetchedCopy(Fingerprint sender, StoredNetwork copy, Round round) {
        return syncLog().thenCompose(view -> round.mergeCopies().apply(sender, List.of(copy)));
    }

    InSyncStatus getInSyncStatus() {
        return inSyncStatus;
    }

    void setInSyncStatus(InSyncStatus newStatus) {
        inSyncStatus = newStatus;
    }

    void recordReplication() {
        isLastChangeReplicated = hasAllCopies();
    }

    synchronized void setBudget(Budget budget) {
        NetworkSecrets secrets = findCurrentSecrets();
        if (secrets != null) {
            configureBudget(budget, secrets);
        }
        this.budget = budget;
    }

    private void configureBudget(Budget target, NetworkSecrets secrets) {
        BudgetState state = BudgetState.decode(secrets.budgetState());
        if (!hasMergedAllPartners()) {
            target.ignoreEarlierReset(state);
        }
        target.setState(state);
        target.assignShare(
                partnerTable.getLocalFingerprint(),
                shareHosts.stream().map(HostRecord::fingerprint).toList(),
                secrets.hosts().stream().map(HostRecord::fingerprint).toList());
        shareHosts = secrets.hosts();
        appliedSecrets = secrets;
    }

    /** {@code newAnswerable} includes {@code newCurrent}, so a reader between the two writes finds either epoch. */
    void publish(ProverStatus newStatus, @Nullable CommittedPolicy newCurrent, List<CommittedPolicy> newAnswerable) {
        answerable = newAnswerable;
        current = newCurrent;
        status = newStatus;
    }
}
