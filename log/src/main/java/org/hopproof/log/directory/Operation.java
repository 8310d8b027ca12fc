package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Fingerprint;
import org.jspecify.annotations.Nullable;

/** A change of the directory, with its rules and its encoding. Only {@link DirectoryEditor} applies one. */
public sealed interface Operation {
    /** Returns the member whose key must sign this operation, or 0 for the federation key. */
    default int getSignerAsn() {
        return 0;
    }

    /** Returns whether the state already shows this operation's effect. */
    boolean isInEffect(DirectoryEditor state);

    /** Returns why the operation cannot be applied, or null if it can. */
    @Nullable
    String findConflict(DirectoryEditor state);

    void applyTo(DirectoryEditor state);

    void writeTo(ByteBuf output);

    static Operation readFrom(ByteBuf input) {
        int type = input.readByte();
        return switch (type) {
            case ListAsns.TYPE ->
                new ListAsns(Binary.readList(input, ByteBuf::readInt).stream()
                        .mapToInt(Integer::intValue)
                        .toArray());
            case Admit.TYPE -> new Admit(Binary.readList(input, KeyChange::readFrom));
            case Revoke.TYPE -> new Revoke(input.readInt(), input.readInt());
            case SetReplicas.TYPE -> new SetReplicas(input.readInt(), Binary.readList(input, HostRecord::readFrom));
            case BindHost.TYPE -> new BindHost(input.readInt(), input.readInt(), HostRecord.readFrom(input));
            case RotateKeys.TYPE -> new RotateKeys(KeyChange.readFrom(input));
            case Commit.TYPE ->
                new Commit(
                        input.readInt(),
                        input.readInt(),
                        input.readInt(),
                        Binary.readFixed(input, NetworkRecord.ROOT_LENGTH));
            case CheckpointLedger.TYPE ->
                new CheckpointLedger(input.readInt(), Binary.readFingerprint(input), input.readLong());
            default -> throw new BadInputException("unknown operation type " + type);
        };
    }

    private static @Nullable String findRevisionConflict(DirectoryEditor state, int asn, int revision) {
        int current = state.getNetwork(asn).revision();
        return current == revision
                ? null
                : Asn.format(asn) + " is at revision " + current + ", but the command follows revision " + revision;
    }

    /** Also limits a member's own changes, since each binding can add a row to the host table. */
    private static @Nullable String findChangeConflict(DirectoryEditor state, int asn, int revision) {
        NetworkRecord network = state.getNetwork(asn);
        if (network.revision() - network.admissionRevision() >= Directory.MAX_CHANGES_PER_ADMISSION) {
            return Asn.format(asn) + " has changed its host or keys " + Directory.MAX_CHANGES_PER_ADMISSION
                    + " times; the federation operator must revoke and admit it again";
        }
        return findRevisionConflict(state, asn, revision);
    }

    private static @Nullable String findSizeConflict(DirectoryEditor state, int[] asns) {
        long size = state.getSize()
                + Arrays.stream(asns).filter(asn -> state.findIndex(asn) < 0).count();
        return size <= Directory.MAX_SIZE
                ? null
                : size + " listed ASNs would exceed the limit of " + Directory.MAX_SIZE;
    }

    private static void requireNonZero(int asn) {
        if (asn == 0) {
            throw new BadInputException("AS0 cannot be in the directory");
        }
    }

    /** New keys for a network that is at {@code revision}. */
    record KeyChange(int revision, Admission keys) {
        boolean isInEffect(DirectoryEditor state) {
            return keys.matchesMember(state.getNetwork(keys.asn()));
        }

        void applyTo(DirectoryEditor state) {
            state.putNetwork(state.getNetwork(keys.asn()).withKeys(keys));
        }

        void writeTo(ByteBuf output) {
            keys.writeTo(output.writeInt(revision));
        }

        static KeyChange readFrom(ByteBuf input) {
            return new KeyChange(input.readInt(), Admission.readFrom(input));
        }
    }

    record ListAsns(int[] asns) implements Operation {
        static final int TYPE = 1;

        public ListAsns {
            Arrays.stream(asns).forEach(Operation::requireNonZero);
        }

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            return Arrays.stream(asns).allMatch(asn -> state.findIndex(asn) >= 0);
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            return findSizeConflict(state, asns);
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            for (int asn : asns) {
                if (state.findIndex(asn) < 0) {
                    state.putNetwork(NetworkRecord.createListed(asn));
                }
            }
        }

        @Override
        public void writeTo(ByteBuf output) {
            output.writeByte(TYPE).writeInt(asns.length);
            Arrays.stream(asns).forEach(output::writeInt);
        }
    }

    /** Admits all of {@code members} or none. */
    record Admit(List<KeyChange> members) implements Operation {
        static final int TYPE = 2;

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            return members.stream().allMatch(member -> member.isInEffect(state));
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            int[] asns =
                    members.stream().mapToInt(member -> member.keys().asn()).toArray();
            if (Arrays.stream(asns).distinct().count() != asns.length) {
                return "an ASN occurs twice in one admission";
            }
            for (KeyChange member : members) {
                int asn = member.keys().asn();
                String conflict = state.getNetwork(asn).isMember()
                        ? Asn.format(asn) + " is a member with other keys; revoke it first"
                        : findRevisionConflict(state, asn, member.revision());
                if (conflict != null && !member.isInEffect(state)) {
                    return conflict;
                }
            }
            return findSizeConflict(state, asns);
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            for (KeyChange member : members) {
                if (!member.isInEffect(state)) {
                    member.applyTo(state);
                }
            }
        }

        @Override
        public void writeTo(ByteBuf output) {
            Binary.writeList(output.writeByte(TYPE), members, KeyChange::writeTo);
        }
    }

    record Revoke(int asn, int revision) implements Operation {
        static final int TYPE = 3;

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            return !state.getNetwork(asn).isMember() && state.getNetwork(asn).revision() > 0;
        }

        /** Accepts any revision since the admission, so that a member cannot evade revocation by changing its record. */
        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            NetworkRecord network = state.getNetwork(asn);
            if (!network.isMember()) {
                return Asn.format(asn) + " is not a member";
            }
            return revision >= network.admissionRevision() && revision <= network.revision()
                    ? null
                    : findRevisionConflict(state, asn, revision);
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            state.putNetwork(state.getNetwork(asn).withoutMembership());
        }

        @Override
        public void writeTo(ByteBuf output) {
            output.writeByte(TYPE).writeInt(asn).writeInt(revision);
        }
    }

    record SetReplicas(int revision, List<HostRecord> replicas) implements Operation {
        static final int TYPE = 4;

        public SetReplicas {
            replicas = Federation.of(new byte[SigningKey.KEY_LENGTH], replicas).replicas();
        }

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            return state.replicaRevision == revision + 1
                    && state.federation.replicas().equals(replicas);
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            if (replicas.isEmpty()) {
                return "the replica list is empty";
            }
            return state.replicaRevision == revision
                    ? null
                    : "the replica list is at revision " + state.replicaRevision + ", not " + revision;
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            state.federation = Federation.of(state.federation.publicKey(), replicas);
            state.replicaRevision++;
        }

        @Override
        public void writeTo(ByteBuf output) {
            Binary.writeList(output.writeByte(TYPE).writeInt(revision), replicas, HostRecord::writeTo);
        }
    }

    record BindHost(int asn, int revision, HostRecord host) implements Operation {
        static final int TYPE = 5;

        public BindHost {
            requireNonZero(asn);
        }

        @Override
        public int getSignerAsn() {
            return asn;
        }

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            int hostIndex = state.getNetwork(asn).hostIndex();
            return hostIndex >= 0 && state.hosts.getRow(hostIndex).host().equals(host);
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            if (state.hosts.getSize() >= Directory.MAX_HOST_COUNT && state.hosts.findIndex(host.fingerprint()) < 0) {
                return "the directory holds the limit of " + Directory.MAX_HOST_COUNT + " hosts";
            }
            return findChangeConflict(state, asn, revision);
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            state.putNetwork(state.getNetwork(asn).withHost(state.editHosts().putHost(host)));
        }

        @Override
        public void writeTo(ByteBuf output) {
            host.writeTo(output.writeByte(TYPE).writeInt(asn).writeInt(revision));
        }
    }

    record RotateKeys(KeyChange change) implements Operation {
        static final int TYPE = 6;

        @Override
        public int getSignerAsn() {
            return change.keys().asn();
        }

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            return change.isInEffect(state);
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            return findChangeConflict(state, getSignerAsn(), change.revision());
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            change.applyTo(state);
        }

        @Override
        public void writeTo(ByteBuf output) {
            change.writeTo(output.writeByte(TYPE));
        }
    }

    record Commit(int asn, int epoch, int leafCount, byte[] root) implements Operation {
        static final int TYPE = 7;

        public Commit {
            requireNonZero(asn);
            Binary.requireLength("root", root, NetworkRecord.ROOT_LENGTH);
        }

        @Override
        public int getSignerAsn() {
            return asn;
        }

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            NetworkRecord network = state.getNetwork(asn);
            return network.getEpoch() == epoch
                    && network.leafCount() == leafCount
                    && Arrays.equals(network.root(), root);
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            long expected = state.getNetwork(asn).lastEpoch() + 1L;
            if (epoch != expected) {
                return "the next epoch of " + Asn.format(asn) + " is " + expected + ", not " + epoch;
            }
            return leafCount >= 1 && leafCount <= state.getSize()
                    ? null
                    : "leaf count " + leafCount + " is outside the range 1 to " + state.getSize();
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            state.putNetwork(state.getNetwork(asn).withCommitment(epoch, leafCount, root));
        }

        @Override
        public void writeTo(ByteBuf output) {
            output.writeByte(TYPE)
                    .writeInt(asn)
                    .writeInt(epoch)
                    .writeInt(leafCount)
                    .writeBytes(root);
        }
    }

    record CheckpointLedger(int asn, Fingerprint host, long sequence) implements Operation {
        static final int TYPE = 8;

        public CheckpointLedger {
            requireNonZero(asn);
        }

        @Override
        public int getSignerAsn() {
            return asn;
        }

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            int hostIndex = state.hosts.findIndex(host);
            return hostIndex >= 0 && state.hosts.getRow(hostIndex).ledgerSequence() >= sequence;
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            int hostIndex = state.getNetwork(asn).hostIndex();
            if (hostIndex < 0 || hostIndex != state.hosts.findIndex(host)) {
                return Asn.format(asn) + " is not bound to host " + host;
            }
            return isInEffect(state) ? "ledger sequence number " + sequence + " does not increase" : null;
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            state.editHosts().setLedgerSequence(state.hosts.findIndex(host), sequence);
        }

        @Override
        public void writeTo(ByteBuf output) {
            output.writeByte(TYPE).writeInt(asn).writeBytes(host.toBytes()).writeLong(sequence);
        }
    }
}
