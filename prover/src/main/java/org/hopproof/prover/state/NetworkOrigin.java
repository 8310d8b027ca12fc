package org.hopproof.prover.state;

import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.log.directory.Directory;
import org.hopproof.prover.state.proto.NetworkState;
import org.jspecify.annotations.Nullable;

/** What a writer knows of a network before it has read the network's record. */
public interface NetworkOrigin {
    int asn();

    byte[] getPresharedKey();

    /** Returns the first record, or raises {@link BadInputException} with the cause and the remedy. */
    default NetworkState createRecord(Directory directory) {
        throw new BadInputException("start a host that has the record in its cache");
    }

    /** Returns whether the host's cached record is from an upgrade that a downgrade has undone, and must be ignored. */
    default boolean supersedesCache() {
        return false;
    }

    /** Returns the secrets and the policy that apply until the host has a record, without any check; null if unknown. */
    default @Nullable NetworkState findInitialRecord() {
        return null;
    }

    /** Returns what {@link #createRecord} and {@link #enrollHost} have dropped or restricted so far. */
    default List<String> listWarnings() {
        return List.of();
    }

    /** Returns the keys under which a record may list this host until the host has entered its own. */
    default List<WriterKey> listEnrollmentKeys() {
        return List.of();
    }

    /** Adds what only this host knows, in the write that replaces its enrollment key. */
    default NetworkState enrollHost(NetworkState state, Change.Context context) {
        return state;
    }

    /** A network whose record another writer has created. */
    record Existing(int asn, byte[] presharedKey) implements NetworkOrigin {
        @Override
        public byte[] getPresharedKey() {
            return presharedKey;
        }
    }

    /** A network whose register this host creates, once the federation has admitted it. */
    final class Created implements NetworkOrigin {
        private final NetworkState firstRecord;

        /** {@code firstRecord} comes from {@link States#create}. */
        public Created(NetworkState firstRecord) {
            this.firstRecord = firstRecord;
        }

        @Override
        public int asn() {
            return firstRecord.getAsn();
        }

        @Override
        public byte[] getPresharedKey() {
            return StateCipher.derivePresharedKey(firstRecord);
        }

        @Override
        public NetworkState findInitialRecord() {
            return firstRecord;
        }

        @Override
        public NetworkState createRecord(Directory directory) {
            return firstRecord;
        }
    }
}
