package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.jspecify.annotations.Nullable;

/** The operations on the relay table. The federation operator may change any row, and a member those of its hosts. */
public sealed interface RelayOperation extends Operation {
    private static @Nullable String findTableConflict(DirectoryEditor state, int revision) {
        return state.relays.revision == revision
                ? null
                : "the relay list is at revision " + state.relays.revision + ", not " + revision;
    }

    private static @Nullable String findOwnershipConflict(DirectoryEditor state, int asn, Fingerprint relay) {
        RelayRecord listed = state.relays.findRelay(relay);
        return listed != null && listed.isShared()
                ? "relay " + relay + " is shared, so only the federation operator can change it"
                : Conflicts.findBindingConflict(state, asn, relay);
    }

    private static @Nullable String findAbsenceConflict(DirectoryEditor state, Fingerprint relay) {
        return state.relays.findIndex(relay) < 0 ? "relay " + relay + " is not listed" : null;
    }

    /** Adds shared relays. A relay that is already listed keeps its index and gets the new address. */
    record AddShared(int revision, List<HostRecord> relays) implements RelayOperation {
        static final int TYPE = 13;

        public AddShared {
            if (relays.stream().map(HostRecord::fingerprint).distinct().count() != relays.size()) {
                throw new BadInputException("two relays have the same fingerprint");
            }
        }

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            return relays.stream()
                    .allMatch(relay -> RelayRecord.of(relay, true).equals(state.relays.findRelay(relay.fingerprint())));
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            return findTableConflict(state, revision);
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            relays.forEach(relay -> state.editRelays().putRelay(RelayRecord.of(relay, true)));
            state.editRelays().revision++;
        }

        @Override
        public void writeTo(ByteBuf output) {
            Binary.writeList(output.writeByte(TYPE).writeInt(revision), relays, HostRecord::writeTo);
        }
    }

    /** Removes a relay, shared or not. */
    record Remove(int revision, Fingerprint relay) implements RelayOperation {
        static final int TYPE = 14;

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            return state.relays.findIndex(relay) < 0 && state.relays.revision > revision;
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            String conflict = findAbsenceConflict(state, relay);
            return conflict != null ? conflict : findTableConflict(state, revision);
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            state.editRelays().removeRelay(relay);
            state.editRelays().revision++;
        }

        @Override
        public void writeTo(ByteBuf output) {
            output.writeByte(TYPE).writeInt(revision).writeBytes(relay.toBytes());
        }
    }

    /** Lists one of the signer's hosts as a relay, or gives that relay a new address. */
    record AddUnshared(int asn, int revision, HostRecord relay) implements RelayOperation {
        static final int TYPE = 15;

        public AddUnshared {
            Conflicts.requireNonZero(asn);
        }

        @Override
        public int getSignerAsn() {
            return asn;
        }

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            return RelayRecord.of(relay, false).equals(state.relays.findRelay(relay.fingerprint()));
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            if (state.relays.getSize() >= Directory.MAX_HOST_COUNT && state.relays.findIndex(relay.fingerprint()) < 0) {
                return "the directory holds the limit of " + Directory.MAX_HOST_COUNT + " relays";
            }
            String conflict = findOwnershipConflict(state, asn, relay.fingerprint());
            return conflict != null ? conflict : Conflicts.findChangeConflict(state, asn, revision);
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            state.editRelays().putRelay(RelayRecord.of(relay, false));
            state.putNetwork(state.getNetwork(asn).withNextRevision());
        }

        @Override
        public void writeTo(ByteBuf output) {
            relay.writeTo(output.writeByte(TYPE).writeInt(asn).writeInt(revision));
        }
    }

    record RemoveUnshared(int asn, int revision, Fingerprint relay) implements RelayOperation {
        static final int TYPE = 16;

        public RemoveUnshared {
            Conflicts.requireNonZero(asn);
        }

        @Override
        public int getSignerAsn() {
            return asn;
        }

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            return state.relays.findIndex(relay) < 0 && state.getNetwork(asn).revision() > revision;
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            String conflict = findAbsenceConflict(state, relay);
            conflict = conflict != null ? conflict : findOwnershipConflict(state, asn, relay);
            return conflict != null ? conflict : Conflicts.findRevisionConflict(state, asn, revision);
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            state.editRelays().removeRelay(relay);
            state.putNetwork(state.getNetwork(asn).withNextRevision());
        }

        @Override
        public void writeTo(ByteBuf output) {
            output.writeByte(TYPE).writeInt(asn).writeInt(revision).writeBytes(relay.toBytes());
        }
    }
}
