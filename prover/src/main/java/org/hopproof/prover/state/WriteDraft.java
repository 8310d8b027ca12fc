package org.hopproof.prover.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.Transaction;
import org.hopproof.log.register.Writers;
import org.hopproof.log.wire.SessionGrant;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.ChangeQueue.Request;
import org.hopproof.prover.state.proto.Commitment;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.state.proto.Writer;
import org.jspecify.annotations.Nullable;

/**
 * The expensive part of one write: it applies the changes, builds the tree, signs and encrypts. It reads only immutable
 * inputs, so another thread may run {@link #planWrite} while the synchronizer goes on.
 */
public final class WriteDraft {
    /** An operator's change may not grow a record past this length, so that charges and epochs find room. */
    public static final int MAX_OPERATOR_LENGTH = 768 << 10;

    /** What a change may add to a larger record, so that keys and hosts can still be replaced. */
    private static final int SMALL_GROWTH_BYTES = 512;

    private static final int MAX_SMALL_CHANGE_LENGTH = StateCipher.MAX_LENGTH - (8 << 10);

    /**
     * What all writes of one network at one writer have in common.
     *
     * @param ownEntry how a record must list this host; null for a writer that is no running host
     * @param runId a random number for the life of this process
     */
    record Author(
            LocalWriter writer,
            NetworkOrigin origin,
            StateCipher cipher,
            CommandPlanner planner,
            @Nullable Writer ownEntry,
            int runId) {}

    /**
     * What one sync has shown.
     *
     * @param content the record on which the write builds
     * @param logged the record that it replaces, whose ciphertext has {@code hash}; null if absent or unreadable
     * @param elapsedMillis the advance of the ledger's clock since {@code content}
     */
    record Base(
            long syncNumber,
            Directory directory,
            StateStatus status,
            CheckedRecord content,
            @Nullable CheckedRecord logged,
            @Nullable CiphertextHash hash,
            long elapsedMillis) {}

    /** What the host writes without a request. {@code hasDifference} is a cause other than an epoch that is due. */
    record Duties(boolean hasDifference, boolean isEpochDue, boolean hasRotationPropagated) {}

    /**
     * What earlier drafts have left.
     *
     * @param repeatedWrite a write of the same requests on the same base, which is sent again
     * @param plannedWrite an uncommitted write of the same epoch, for requests that still wait
     * @param awaitsBundle whether a bundle is on its way to the relays, so that requests that need one are deferred
     */
    record Precedents(
            @Nullable StateWrite repeatedWrite, @Nullable StateWrite plannedWrite, boolean awaitsBundle) {}

    final Base base;
    final List<Request> requests;

    /** The requests whose update has failed. */
    final Map<Request, RuntimeException> refusals = new LinkedHashMap<>();

    /** The requests that are left for a later write. */
    final List<Request> deferredRequests = new ArrayList<>(0);

    /** Null if every request is refused and no duty is left, or after a {@link #failure}. */
    @Nullable
    StateWrite write;

    @Nullable
    RuntimeException failure;

    private final Author author;
    private final Duties duties;
    private final Precedents precedents;

    WriteDraft(Author author, Base base, List<Request> requests, Duties duties, Precedents precedents) {
        this.author = author;
        this.base = base;
        this.requests = requests;
        this.duties = duties;
        this.precedents = precedents;
        write = precedents.repeatedWrite;
    }

    /** Call it once, and then {@link StateSynchronizer#finishDraft}. */
    public void planWrite() {
        try {
            write = write == null ? createWrite() : write;
        } catch (RuntimeException e) {
            failure = e;
        }
    }

    private @Nullable StateWrite createWrite() {
        LocalWriter writer = author.writer;
        Fingerprint fingerprint = writer.key().getFingerprint();
        Change.Context context =
                new Change.Context(base.directory, writer.clock().getWallMillis(), writer.random());
        NetworkState resolved = resolveConflict(Ledgers.advanceClock(base.content.state, base.elapsedMillis));
        NetworkState state = Ledgers.applyLimits(resolved, addOwnEntry(resolved, context));
        Map<Request, Long> versions = new LinkedHashMap<>();
        boolean needsBundle = false;
        boolean isBundleUnforced = false;
        for (Request request : requests) {
            try {
                NetworkState updated = Ledgers.applyLimits(state, applyChange(request, state, context));
                boolean addsBundle = !needsBundle
                        && !request.isCharge()
                        && author.planner.epochs().needsBundle(base.content.state, updated);
                if (addsBundle && precedents.awaitsBundle) {
                    deferredRequests.add(request);
                } else {
                    needsBundle |= addsBundle;
                    isBundleUnforced |= addsBundle && !request.change.isForced();
                    state = updated;
                    versions.put(request, state.getPolicy().getVersion());
                }
            } catch (RuntimeException e) {
                refusals.put(request, e);
            }
        }
        if (versions.isEmpty() && !duties.hasDifference && !duties.isEpochDue) {
            return null;
        }
        CheckedRecord record = new CheckedRecord(state, author.planner.epochs(), base.content);
        boolean mayCommit = base.status != StateStatus.COMMITMENT_LOST
                || versions.keySet().stream().anyMatch(request -> request.change.kind() == Change.Kind.WHOLE_POLICY);
        StateWrite planned = precedents.plannedWrite;
        Commitment plannedCommitment = planned != null && planned.isEpochRequested == record.isCommitmentOutdated
                ? planned.getState().getCommitment()
                : null;
        CommandPlanner.Plan plan = author.planner.planCommands(
                record, mayCommit, duties.isEpochDue, duties.hasRotationPropagated, plannedCommitment, context);
        long writerName = WriteIds.selectWriterName(writer, state);
        NetworkState next = StateCipher.assignPaddedLength(
                WriteIds.addWrite(
                        plan.state(),
                        writerName,
                        author.ownEntry == null ? null : author.runId,
                        writer.random().nextLong()),
                base.logged == null ? 0 : base.logged.state.getPaddedLength());
        Map<Request, Change.Receipt> receipts = new LinkedHashMap<>();
        versions.forEach((request, version) -> receipts.put(
                request, new Change.Receipt(version, next.getCommitment().getEpoch())));
        Transaction transaction = new Transaction(
                next.getAsn(),
                base.hash,
                new Writers(next.getWritersList().stream()
                        .map(States::getFingerprint)
                        .toList()),
                author.cipher.encrypt(next),
                plan.commands(),
                base.hash == null ? signGrant(fingerprint) : null);
        // A forced request that needs no bundle does not force another request's epoch.
        Predicate<Request> isForcing =
                isBundleUnforced ? request -> request.forcesEpoch : request -> request.change.isForced();
        boolean awaitsBundle = base.status == StateStatus.READY
                && EpochPlanner.replacesBundle(base.content.state, next)
                && versions.keySet().stream().noneMatch(isForcing);
        return new StateWrite(
                transaction,
                next,
                requests,
                new ChangeQueue.Attempt(base.hash, WriteIds.getId(next, writerName), receipts, refusals),
                awaitsBundle,
                record.isCommitmentOutdated,
                hasUnlistedNeighbor(base.content.state, next));
    }

    private boolean hasUnlistedNeighbor(NetworkState previous, NetworkState next) {
        return (next.getIsClaimSuspended() && !previous.getIsClaimSuspended())
                || (next.getCommitment().getEpoch() != previous.getCommitment().getEpoch()
                        && IntStream.of(States.getPolicy(next).getNeighbors())
                                .anyMatch(neighbor -> base.directory.findIndex(neighbor) < 0
                                        && !States.isNeighbor(previous, neighbor)));
    }

    private NetworkState resolveConflict(NetworkState cached) {
        if (requests.isEmpty() || !requests.get(0).change.isResolution()) {
            return cached;
        }
        if (base.logged == null) {
            return Ledgers.markSpent(cached);
        }
        return requests.get(0).change.kind() == Change.Kind.KEEP_CACHED
                ? Conflicts.keepRecord(cached, base.logged.state)
                : Conflicts.keepRecord(base.logged.state, cached);
    }

    private NetworkState addOwnEntry(NetworkState state, Change.Context context) {
        Writer ownEntry = author.ownEntry;
        if (ownEntry == null) {
            return state;
        }
        Writer listed = States.findWriter(state, author.writer.key().getFingerprint());
        boolean isEnrolling = listed != null && !listed.getEncryptionKey().equals(ownEntry.getEncryptionKey());
        NetworkState enrolled = isEnrolling ? author.origin.enrollHost(state, context) : state;
        NetworkState updated = HostChanges.putWriter(enrolled, ownEntry);
        BudgetSettings stricter = States.getLimits(updated).selectStricter(States.getLimits(enrolled));
        return author.writer.hasRestoredLimits().test(state.getAsn())
                        && base.logged != null
                        && !stricter.equals(States.getLimits(updated))
                ? AccessChanges.setLimits(stricter).update().apply(updated, context)
                : updated;
    }

    private static NetworkState applyChange(Request request, NetworkState state, Change.Context context) {
        NetworkState updated = request.change.update().apply(state, context);
        int length = request.isCharge() ? 0 : StateCipher.computeLength(updated);
        int permittedGrowth = length > MAX_SMALL_CHANGE_LENGTH ? 0 : SMALL_GROWTH_BYTES;
        if (length > MAX_OPERATOR_LENGTH && length > StateCipher.computeLength(state) + permittedGrowth) {
            throw new BadInputException("the change would grow the network's record to " + length
                    + " bytes, past the limit of " + MAX_OPERATOR_LENGTH + "; remove exemptions or blocks first");
        }
        return updated;
    }

    /** Returns the permission to create the register. */
    private SessionGrant signGrant(Fingerprint fingerprint) {
        NetworkKeys keys = Objects.requireNonNull(base.content.findLoggedKeys(base.directory));
        return SessionGrant.sign(author.writer.federation(), author.origin.asn(), keys.getSigner(), fingerprint);
    }
}
