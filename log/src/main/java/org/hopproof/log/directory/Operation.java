package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.proof.TreeShape;
import org.hopproof.log.directory.HostOperation.BindHosts;
import org.hopproof.log.directory.HostOperation.BindUnfencedHost;
import org.hopproof.log.directory.HostOperation.Binding;
import org.hopproof.log.directory.HostOperation.CheckpointLedger;
import org.hopproof.log.directory.HostOperation.RemoveStandby;
import org.hopproof.log.directory.HostOperation.SetRoute;
import org.hopproof.log.directory.HostOperation.TakeOver;
import org.hopproof.log.directory.RelayOperation.AddShared;
import org.hopproof.log.directory.RelayOperation.AddUnshared;
import org.hopproof.log.directory.RelayOperation.Remove;
import org.hopproof.log.directory.RelayOperation.RemoveUnshared;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.jspecify.annotations.Nullable;

/** A change of the directory, with its rules and its encoding. Only {@link DirectoryEditor} applies one. */
public sealed interface Operation
        permits HostOperation,
                RelayOperation,
                SetShape,
                Operation.ListAsns,
                Operation.Admit,
                Operation.Revoke,
                Operation.SetReplicas,
                Operation.RotateKeys,
                Operation.Commit,
                Operation.RaiseSecuritySequence {
    /** The cause of rejection of an operation that {@link #isPermittedFrom} refuses. */
    String WRONG_SENDER_MESSAGE = "a binding or a route must be sent by the host that it names";

    /** Returns the member whose key must sign this operation, or 0 for the federation key. */
    default int getSignerAsn() {
        return 0;
    }

    /**
     * Returns whether a replica accepts this operation over a connection with the TLS key {@code sender}. An operation
     * that claims a host must come from that host, or any member could redirect another's questions. The federation
     * operator may send every operation.
     */
    default boolean isPermittedFrom(Fingerprint sender) {
        return true;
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
            case RotateKeys.TYPE -> new RotateKeys(KeyChange.readFrom(input));
            case SetShape.TYPE -> new SetShape(input.readInt(), Binary.readBytes(input));
            case Commit.UNFENCED_FORMAT_1_TYPE -> Commit.readFrom(input, 0, Commit.FORMAT_1);
            case Commit.FORMAT_1_TYPE -> Commit.readFrom(input, input.readInt(), Commit.FORMAT_1);
            case Commit.TYPE -> Commit.readFrom(input, input.readInt(), input.readInt());
            case RaiseSecuritySequence.TYPE ->
                new RaiseSecuritySequence(input.readInt(), input.readInt(), input.readLong(), input.readLong());
            case BindUnfencedHost.TYPE ->
                new BindUnfencedHost(input.readInt(), input.readInt(), HostRecord.readFrom(input));
            case BindHosts.TYPE ->
                new BindHosts(
                        input.readInt(),
                        input.readInt(),
                        input.readBoolean(),
                        Binary.readList(input, Binding::readFrom));
            case RemoveStandby.TYPE ->
                new RemoveStandby(input.readInt(), input.readInt(), Binary.readFingerprint(input));
            case HostOperation.UnbindHost.TYPE ->
                new HostOperation.UnbindHost(input.readInt(), input.readInt(), Binary.readFingerprint(input));
            case TakeOver.TYPE ->
                new TakeOver(
                        input.readInt(),
                        input.readInt(),
                        input.readInt(),
                        input.readLong(),
                        Binary.readFingerprint(input));
            case SetRoute.TYPE ->
                new SetRoute(
                        input.readInt(), Binary.readFingerprint(input), input.readInt(), HostRoute.readFrom(input));
            case CheckpointLedger.TYPE ->
                new CheckpointLedger(input.readInt(), Binary.readFingerprint(input), input.readLong());
            case AddShared.TYPE -> new AddShared(input.readInt(), Binary.readList(input, HostRecord::readFrom));
            case Remove.TYPE -> new Remove(input.readInt(), Binary.readFingerprint(input));
            case AddUnshared.TYPE -> new AddUnshared(input.readInt(), input.readInt(), HostRecord.readFrom(input));
            case RemoveUnshared.TYPE ->
                new RemoveUnshared(input.readInt(), input.readInt(), Binary.readFingerprint(input));
            case FeatureLevel.OPERATION_TYPE -> throw FeatureLevel.createFailure(input.readInt());
            default -> throw new BadInputException("unknown operation type " + type);
        };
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
            Arrays.stream(asns).forEach(Conflicts::requireNonZero);
        }

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            return Arrays.stream(asns).allMatch(asn -> state.findIndex(asn) >= 0);
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            return Conflicts.findSizeConflict(state, asns);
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
                        : Conflicts.findRevisionConflict(state, asn, member.revision());
                if (conflict != null && !member.isInEffect(state)) {
                    return conflict;
                }
            }
            return Conflicts.findSizeConflict(state, asns);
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
                    : Conflicts.findRevisionConflict(state, asn, revision);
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
            return Conflicts.findChangeConflict(state, getSignerAsn(), change.revision());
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

    /** A root of format 1 keeps the encodings that releases up to 0.4.0 signed. */
    record Commit(int asn, int fence, int epoch, int shapeNumber, int leafCount, byte[] root) implements Operation {
        /** The {@code shapeNumber} of a root of format 1, which has no shape. */
        public static final int FORMAT_1 = -1;

        static final int UNFENCED_FORMAT_1_TYPE = 7;
        static final int FORMAT_1_TYPE = 17;
        static final int TYPE = 23;

        public Commit {
            Conflicts.requireNonZero(asn);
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
                    && network.shapeNumber() == shapeNumber
                    && network.leafCount() == leafCount
                    && Arrays.equals(network.root(), root);
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            String conflict = Conflicts.findFenceConflict(state, asn, fence);
            if (conflict != null) {
                return conflict;
            }
            long expected = state.getNetwork(asn).lastEpoch() + 1L;
            if (epoch != expected) {
                return "the next epoch of " + Asn.format(asn) + " is " + expected + ", not " + epoch;
            }
            if (leafCount < 1 || leafCount > state.getSize()) {
                return "leaf count " + leafCount + " is outside the range 1 to " + state.getSize();
            }
            if (shapeNumber == FORMAT_1) {
                return null;
            }
            TreeShape shape = state.findShape(shapeNumber);
            if (shape == null) {
                return "the log has no shape " + shapeNumber;
            }
            return shape.allowsLeafCount(leafCount)
                    ? Conflicts.findTierConflict(shape, leafCount)
                    : "leaf count " + leafCount + " does not cover the ASNs of shape " + shapeNumber;
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            state.putNetwork(state.getNetwork(asn).withCommitment(epoch, shapeNumber, leafCount, root));
        }

        @Override
        public void writeTo(ByteBuf output) {
            if (shapeNumber != FORMAT_1) {
                output.writeByte(TYPE).writeInt(fence).writeInt(shapeNumber);
            } else if (fence == 0) {
                output.writeByte(UNFENCED_FORMAT_1_TYPE);
            } else {
                output.writeByte(FORMAT_1_TYPE).writeInt(fence);
            }
            output.writeInt(asn).writeInt(epoch).writeInt(leafCount).writeBytes(root);
        }

        static Commit readFrom(ByteBuf input, int fence, int shapeNumber) {
            return new Commit(
                    input.readInt(),
                    fence,
                    input.readInt(),
                    shapeNumber,
                    input.readInt(),
                    Binary.readFixed(input, NetworkRecord.ROOT_LENGTH));
        }
    }

    /** Needs a committer, whose binding raised the fence, so a command from an earlier admission cannot be replayed. */
    record RaiseSecuritySequence(int asn, int fence, long previous, long next) implements Operation {
        static final int TYPE = 18;

        public RaiseSecuritySequence {
            Conflicts.requireNonZero(asn);
        }

        @Override
        public int getSignerAsn() {
            return asn;
        }

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            return next > previous && state.getNetwork(asn).securitySequence() == next;
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            NetworkRecord network = state.getNetwork(asn);
            if (network.securitySequence() != previous || next <= previous) {
                return "the security sequence number of " + Asn.format(asn) + " is " + network.securitySequence()
                        + ", so it cannot rise from " + previous + " to " + next;
            }
            return network.slots().getCommitterIndex() < 0
                    ? Asn.format(asn) + " has no committer"
                    : Conflicts.findFenceConflict(state, asn, fence);
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            state.putNetwork(state.getNetwork(asn).withSecuritySequence(next));
        }

        @Override
        public void writeTo(ByteBuf output) {
            output.writeByte(TYPE)
                    .writeInt(asn)
                    .writeInt(fence)
                    .writeLong(previous)
                    .writeLong(next);
        }
    }
}
