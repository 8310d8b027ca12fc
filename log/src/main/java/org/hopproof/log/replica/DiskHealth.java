package org.hopproof.log.replica;

import org.hopproof.log.storage.CiphertextStore;
import org.hopproof.log.storage.HistoryFile;
import org.hopproof.log.storage.RaftFile;

/** The faults of a replica's disk that do not stop it. Takes no lock and does no I/O. Thread-safe. */
final class DiskHealth {
    private static final long SLOW_SYNC_MILLIS = 250;

    /** A read waits for up to three syncs of the leader. Twice {@link #SLOW_SYNC_MILLIS}, so equal disks never hand over. */
    private static final long MAX_LEADER_SYNC_MILLIS = 500;

    private final DataDirectory data;

    DiskHealth(DataDirectory data) {
        this.data = data;
    }

    /** Returns the fault, or an empty string. Members can read it, so it has no figure that changes with private writes. */
    String describeFault() {
        if (data.history().hasReadError()) {
            return "disk fault: a read of " + HistoryFile.FILE_NAME + " has failed";
        }
        if (data.ciphertexts().hasReadError()) {
            return "disk fault: a read of " + CiphertextStore.FILE_NAME + " has failed";
        }
        return data.raftFile().getMedianSyncMillis() > SLOW_SYNC_MILLIS
                ? "disk fault: syncs of " + RaftFile.FILE_NAME + " take over " + SLOW_SYNC_MILLIS + " ms"
                : "";
    }

    boolean isFitToLead() {
        return !data.history().hasReadError()
                && !data.ciphertexts().hasReadError()
                && data.raftFile().getMedianSyncMillis() <= MAX_LEADER_SYNC_MILLIS;
    }
}
