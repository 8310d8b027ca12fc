package org.hopproof.prover.state;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.log.client.LogView;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.register.CiphertextHash;
import org.hopproof.log.register.RegisterQuery;
import org.hopproof.log.register.RegisterRead;
import org.hopproof.prover.state.proto.Ledger;
import org.hopproof.prover.state.proto.NetworkState;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the log's record L with the host's cached record C after each sync. Not thread-safe.
 *
 * <pre>
 * L includes C    L becomes the cache
 * C includes L    the log was rolled back, and the next write restores C. Every record includes an absent one
 * otherwise       a conflict: the host keeps C and serves nothing
 * </pre>
 */
final class RecordTracker {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecordTracker.class);

    /**
     * What the log held at the last sync that this host was allowed.
     *
     * @param hash null for an absent register
     * @param record null if the register is absent, or has a {@code failure}
     */
    private record Register(
            @Nullable CiphertextHash hash,
            @Nullable CheckedRecord record,
            @Nullable StateStatus failure,
            String detail) {}

    private final LocalWriter writer;
    private final NetworkOrigin origin;
    private final StateCipher cipher;
    private final EpochPlanner epochs;

    private @Nullable CheckedRecord cached;

    /** The monotonic time at which the host first saw {@link #cached}, less the time that it has been stopped since. */
    private long cachedSinceNanos;

    private byte @Nullable [] unsavedCiphertext;
    private Register register = new Register(null, null, null, "");

    /** The hash that the next sync need not fetch. */
    private @Nullable CiphertextHash knownHash;

    private LogView logView;
    private boolean isDenied;
    private int deniedAdmissionRevision;
    private boolean isCiphertextLost;
    private boolean isStatusCurrent;

    /** {@link #cached}, or the first record of a network that has none. */
    private @Nullable CheckedRecord content;

    private StateStatus status = StateStatus.STARTING;
    private String detail = "";

    RecordTracker(
            LocalWriter writer,
            NetworkOrigin origin,
            StateCipher cipher,
            EpochPlanner epochs,
            StateCache.@Nullable Entry entry) {
        this.writer = writer;
        this.origin = origin;
        this.cipher = cipher;
        this.epochs = epochs;
        logView = LogView.createUnsynced(Directory.createEmpty(writer.federation()));
        if (entry == null || origin.supersedesCache()) {
            return;
        }
        Register saved = decodeRegister(CiphertextHash.of(origin.asn(), entry.ciphertext()), entry.ciphertext());
        if (saved.record == null) {
            LOGGER.warn("Ignoring the cached record of {}: {}", Asn.format(origin.asn()), saved.detail);
            return;
        }
        register = saved;
        knownHash = saved.hash;
        cached = saved.record;
        cachedSinceNanos = writer.clock().getMonotonicNanos() - TimeUnit.MILLISECONDS.toNanos(entry.elapsedMillis());
    }

    private Register decodeRegister(CiphertextHash hash, byte[] ciphertext) {
        List<WriterKey> keys = Stream.concat(Stream.of(writer.key()), origin.listEnrollmentKeys().stream())
                .toList();
        try {
            NetworkState state = cipher.decrypt(ciphertext, keys);
            return state.getFormatVersion() > States.FORMAT_VERSION
                    ? new Register(hash, null, StateStatus.NEWER_FORMAT, "format_version " + state.getFormatVersion())
                    : new Register(hash, new CheckedRecord(state, epochs, content), null, "");
        } catch (IOException | BadInputException e) {
            return new Register(hash, null, StateStatus.UNREADABLE, String.valueOf(e.getMessage()));
        }
    }

    /** A replica's digest omits a denied register, so the query must add nothing to the host's. */
    RegisterQuery createQuery() {
        return new RegisterQuery(origin.asn(), isDenialCurrent() ? CiphertextHash.ZERO : knownHash);
    }

    /** The digest shows no admission, so a denial holds only until the next one. */
    private boolean isDenialCurrent() {
        return isDenied && deniedAdmissionRevision == getAdmissionRevision();
    }

    private int getAdmissionRevision() {
        int index = getDirectory().findIndex(origin.asn());
        return index < 0 ? 0 : getDirectory().getAdmissionRevision(index);
    }

    /** Returns false if only the time has changed. {@code read} is null for the query's hash. */
    boolean applySync(LogView newView, @Nullable RegisterRead read) {
        boolean isUnchanged = isStatusCurrent && !isDenied && read == null && newView.directory() == getDirectory();
        boolean wasDenialAssumed = read == null && isDenialCurrent();
        logView = newView;
        if (isUnchanged) {
            return false;
        }
        isDenied = wasDenialAssumed || read instanceof RegisterRead.Denied;
        if (read instanceof RegisterRead.Denied) {
            deniedAdmissionRevision = getAdmissionRevision();
        } else if (read instanceof RegisterRead.Present present) {
            knownHash = present.hash();
            isCiphertextLost = false;
            register = decodeRegister(present.hash(), present.ciphertext());
            adoptRecord(present.ciphertext());
        } else if (read instanceof RegisterRead.Unreadable lost
                && register.record != null
                && lost.hash().equals(register.hash)) {
            isCiphertextLost = true;
        } else if (read instanceof RegisterRead.Unreadable lost) {
            knownHash = null;
            register = new Register(lost.hash(), null, StateStatus.UNREADABLE, "the replica has lost the record");
        } else if (read instanceof RegisterRead.Absent) {
            knownHash = null;
            register = new Register(null, null, null, "");
        }
        CheckedRecord previous = content;
        content = cached;
        detail = "";
        status = computeStatus(previous);
        isStatusCurrent = true;
        return true;
    }

    private void adoptRecord(byte[] ciphertext) {
        CheckedRecord logged = register.record;
        if (logged == null || (cached != null && !WriteIds.includes(logged.state, cached.state))) {
            return;
        }
        if (cached == null || !WriteIds.includes(cached.state, logged.state)) {
            cachedSinceNanos = writer.clock().getMonotonicNanos()
                    - TimeUnit.MILLISECONDS.toNanos(computeLedgerLeadMillis(logged.state.getLedger()));
            unsavedCiphertext = ciphertext;
        }
        cached = logged;
    }

    /**
     * Returns the uptime that this host has counted and the writer of {@code ledger} has not, as a command or a new host. It
     * is dropped if that writer has spent anything, which would otherwise be refilled early.
     */
    private long computeLedgerLeadMillis(Ledger ledger) {
        if (cached == null
                || !Set.copyOf(cached.state.getLedger().getBucketsList()).containsAll(ledger.getBucketsList())) {
            return 0;
        }
        return Math.max(0, cached.state.getLedger().getClockMillis() + getElapsedMillis() - ledger.getClockMillis());
    }

    /** Returns the ciphertext of a record that has become the cache since the last call. */
    byte @Nullable [] takeUnsavedCiphertext() {
        byte[] ciphertext = unsavedCiphertext;
        unsavedCiphertext = null;
        return ciphertext;
    }

    void applyAccessDenial() {
        status = StateStatus.ACCESS_DENIED;
        detail = "";
        isStatusCurrent = false;
    }

    @SuppressWarnings("ReferenceEquality") // A first record that has not changed is the same object.
    private StateStatus computeStatus(@Nullable CheckedRecord previous) {
        Directory directory = getDirectory();
        int index = directory.findIndex(origin.asn());
        if (index < 0 || !directory.isMember(index)) {
            return StateStatus.NOT_ADMITTED;
        }
        if (isDenialCurrent()) {
            return StateStatus.REMOVED;
        }
        if (isDenied) {
            // After an admission no write begins until the next sync has shown whether the record lists this host.
            content = null;
            return StateStatus.STARTING;
        }
        if (register.failure != null) {
            detail = register.detail;
            return register.failure;
        }
        if (content != null && register.hash == null && isBeforeImport(content.state, directory, index)) {
            detail =
                    "the log is back before the network's upgrade from 0.4.0 or earlier. After a downgrade, upgrade the"
                            + " host that has made the last change, or stop it and run 'hopproof standby import' there; after"
                            + " a forced recovery, run 'hopproof conflict resolve --keep host'";
            return StateStatus.NO_RECORD;
        }
        if (content == null) {
            try {
                NetworkState first = origin.createRecord(directory);
                content = previous != null && previous.state == first
                        ? previous
                        : new CheckedRecord(first, epochs, previous);
            } catch (BadInputException e) {
                detail = String.valueOf(e.getMessage());
                return StateStatus.NO_RECORD;
            }
        }
        if (register.record != null && !isCacheLogged() && !WriteIds.includes(content.state, register.record.state)) {
            return StateStatus.CONFLICT;
        }
        if (content.findLoggedKeys(directory) == null) {
            // A record that includes the log's would have its keys, so an old disk has repeated a write's counter.
            CheckedRecord logged = register.record;
            return logged != null && logged.findLoggedKeys(directory) != null
                    ? StateStatus.CONFLICT
                    : StateStatus.KEYS_LOST;
        }
        if (isCommitmentLost(content, directory, index)) {
            return StateStatus.COMMITMENT_LOST;
        }
        if (!isCacheLogged() || CommandPlanner.needsEpoch(content, directory)) {
            return StateStatus.STARTING;
        }
        return content.state.hasPolicy() ? StateStatus.READY : StateStatus.NO_POLICY;
    }

    /** Returns whether version 0.4.0 or earlier has written the directory's row last, and may have changes that {@code own} lacks. */
    private static boolean isBeforeImport(NetworkState own, Directory directory, int index) {
        return (directory.getRoot(index).length > 0 && directory.findRootShape(index) == null)
                || directory.getSecuritySequence(index) >>> Integer.SIZE > own.getSecuritySequence() >>> Integer.SIZE;
    }

    /** Returns whether the directory shows an epoch that may hold a later policy than either record. */
    private boolean isCommitmentLost(CheckedRecord own, Directory directory, int index) {
        byte[] root = directory.getRoot(index);
        CheckedRecord logged = Objects.requireNonNullElse(register.record, own);
        int ownEpoch = own.state.getCommitment().getEpoch();
        if (root.length > 0) {
            return !own.hasRoot(root) && !logged.hasRoot(root) && directory.getLastEpoch(index) >= ownEpoch;
        }
        // An admission keeps the register of the same keys, so the epochs before a first record belong to other keys.
        boolean isFirstRecord = cached == null && origin instanceof NetworkOrigin.Created;
        return own.state.hasPolicy()
                && !isFirstRecord
                && directory.getLastEpoch(index)
                        > Math.max(ownEpoch, logged.state.getCommitment().getEpoch());
    }

    /** Returns whether the cached record is the log's. */
    boolean isCacheLogged() {
        return cached != null && cached == register.record;
    }

    /** Returns whether a replica has lost the record that this host has read. A host without it then needs a new write. */
    boolean isCiphertextLost() {
        return isCiphertextLost;
    }

    /** Returns whether the last sync has shown the log's record, or that there is none. */
    boolean isRegisterKnown() {
        return !isDenied && register.failure == null;
    }

    @Nullable
    CheckedRecord getLogged() {
        return register.record;
    }

    @Nullable
    CiphertextHash getLoggedHash() {
        return register.hash;
    }

    /** Returns the record on which this host's next write builds. */
    @Nullable
    CheckedRecord getContent() {
        return content;
    }

    StateStatus getStatus() {
        return status;
    }

    Directory getDirectory() {
        return logView.directory();
    }

    /** Returns how far the ledger's clock has advanced since the cached record. */
    long getElapsedMillis() {
        return cached == null
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(writer.clock().getMonotonicNanos() - cachedSinceNanos);
    }

    StateView createView(String writeFailure) {
        CheckedRecord logged = register.record;
        return new StateView(
                status,
                logView,
                cached == null ? null : cached.state,
                status == StateStatus.CONFLICT && logged != null ? logged.state : null,
                cached == null ? 0 : cached.state.getLedger().getClockMillis() + getElapsedMillis(),
                detail.isEmpty() ? writeFailure : detail);
    }
}
