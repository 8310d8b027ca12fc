package org.hopproof.log.directory;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Address;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.jspecify.annotations.Nullable;

/** The operations on a network's hosts. Each is signed by that network. */
public sealed interface HostOperation extends Operation {
    int asn();

    @Override
    default int getSignerAsn() {
        return asn();
    }

    /** A host for one slot. It needs an {@code address} only if it accepts connections. */
    record Binding(int slot, Fingerprint host, @Nullable Address address) {
        public Binding {
            if (slot < 0 || slot >= Directory.SLOT_COUNT) {
                throw new BadInputException(
                        "slot " + slot + " is outside the range 0 to " + (Directory.SLOT_COUNT - 1));
            }
        }

        void writeTo(ByteBuf output) {
            Binary.writeOptional(output.writeByte(slot).writeBytes(host.toBytes()), address, HostRecord::writeAddress);
        }

        static Binding readFrom(ByteBuf input) {
            return new Binding(
                    input.readByte(),
                    Binary.readFingerprint(input),
                    Binary.readOptional(input, HostRecord::readAddress));
        }
    }

    /** Puts hosts into slots, replacing those that are there. If {@code isExclusive}, its one host replaces all. */
    record BindHosts(int asn, int revision, boolean isExclusive, List<Binding> bindings) implements HostOperation {
        static final int TYPE = 9;

        public BindHosts {
            Conflicts.requireNonZero(asn);
            if (bindings.isEmpty()
                    || (isExclusive && bindings.size() > 1)
                    || bindings.stream().map(Binding::slot).distinct().count() != bindings.size()
                    || bindings.stream().map(Binding::host).distinct().count() != bindings.size()) {
                throw new BadInputException(
                        "bindings is empty, names a slot or a host twice, or has several exclusive hosts");
            }
        }

        @Override
        public boolean isPermittedFrom(Fingerprint sender) {
            return bindings.stream().allMatch(binding -> binding.host().equals(sender));
        }

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            int[] hostIndexes = state.getNetwork(asn).slots().hostIndexes();
            if (isExclusive
                    && Arrays.stream(hostIndexes)
                                    .filter(hostIndex -> hostIndex >= 0)
                                    .count()
                            > 1) {
                return false;
            }
            return bindings.stream().allMatch(binding -> {
                HostTable.Row row = state.hosts.findRow(binding.host());
                return row != null
                        && Objects.equals(row.address(), binding.address())
                        && state.findSlot(asn, binding.host()) == binding.slot();
            });
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            int hostCount = state.hosts.getSize();
            for (Binding binding : bindings) {
                int slot = state.findSlot(asn, binding.host());
                if (slot >= 0 && slot != binding.slot()) {
                    return "host " + binding.host() + " is already in slot " + slot + " of " + Asn.format(asn);
                }
                if (state.hosts.findIndex(binding.host()) < 0 && ++hostCount > Directory.MAX_HOST_COUNT) {
                    return "the directory holds the limit of " + Directory.MAX_HOST_COUNT + " hosts";
                }
            }
            HostSlots slots = state.getNetwork(asn).slots();
            if (!isExclusive
                    && slots.getCommitterIndex() < 0
                    && bindings.stream().noneMatch(binding -> binding.slot() == slots.committerSlot())) {
                return Asn.format(asn) + " has no committer yet, so it cannot have a standby";
            }
            return Conflicts.findChangeConflict(state, asn, revision);
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            HostSlots slots = state.getNetwork(asn).slots();
            for (Binding binding : bindings) {
                slots = slots.withHost(binding.slot(), state.editHosts().putHost(binding.host(), binding.address()));
            }
            state.putNetwork(state.getNetwork(asn)
                    .withSlots(isExclusive ? slots.withOnlySlot(bindings.get(0).slot()) : slots));
        }

        @Override
        public void writeTo(ByteBuf output) {
            Binary.writeList(
                    output.writeByte(TYPE).writeInt(asn).writeInt(revision).writeBoolean(isExclusive),
                    bindings,
                    Binding::writeTo);
        }
    }

    /** The binding in a version 1 log. It leaves the fence at 0, because the commits that follow it cite none. */
    record BindUnfencedHost(int asn, int revision, HostRecord host) implements HostOperation {
        static final int TYPE = 5;

        public BindUnfencedHost {
            Conflicts.requireNonZero(asn);
        }

        private BindHosts toBindHosts() {
            return new BindHosts(asn, revision, true, List.of(new Binding(0, host.fingerprint(), host.address())));
        }

        @Override
        public boolean isPermittedFrom(Fingerprint sender) {
            return toBindHosts().isPermittedFrom(sender);
        }

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            return toBindHosts().isInEffect(state);
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            return state.getNetwork(asn).slots().isUnfenced()
                    ? toBindHosts().findConflict(state)
                    : Asn.format(asn) + " has a standby or a fence, which a version 1 binding cannot change";
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            NetworkRecord network = state.getNetwork(asn);
            int hostIndex = state.editHosts().putHost(host.fingerprint(), host.address());
            int bindingCount = network.slots().withHost(0, hostIndex).bindingCount();
            state.putNetwork(network.withSlots(HostSlots.createUnfenced(hostIndex, bindingCount)));
        }

        @Override
        public void writeTo(ByteBuf output) {
            host.writeTo(output.writeByte(TYPE).writeInt(asn).writeInt(revision));
        }
    }

    record RemoveStandby(int asn, int revision, Fingerprint host) implements HostOperation {
        static final int TYPE = 10;

        public RemoveStandby {
            Conflicts.requireNonZero(asn);
        }

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            return state.findSlot(asn, host) < 0 && state.getNetwork(asn).revision() > revision;
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            if (state.findSlot(asn, host) == state.getNetwork(asn).slots().committerSlot()) {
                return "host " + host + " is the committer of " + Asn.format(asn) + "; a standby must take over first";
            }
            String conflict = Conflicts.findBindingConflict(state, asn, host);
            return conflict != null ? conflict : Conflicts.findRevisionConflict(state, asn, revision);
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            NetworkRecord network = state.getNetwork(asn);
            state.putNetwork(network.withSlots(network.slots().withHost(state.findSlot(asn, host), -1)));
        }

        @Override
        public void writeTo(ByteBuf output) {
            output.writeByte(TYPE).writeInt(asn).writeInt(revision).writeBytes(host.toBytes());
        }
    }

    /** Empties the slot of {@code host}. If that is the committer's, the first remaining host takes over. */
    record UnbindHost(int asn, int revision, Fingerprint host) implements HostOperation {
        static final int TYPE = 24;

        public UnbindHost {
            Conflicts.requireNonZero(asn);
        }

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            return new RemoveStandby(asn, revision, host).isInEffect(state);
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            String conflict = Conflicts.findBindingConflict(state, asn, host);
            return conflict != null ? conflict : Conflicts.findRevisionConflict(state, asn, revision);
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            NetworkRecord network = state.getNetwork(asn);
            state.putNetwork(network.withSlots(network.slots().withoutSlot(state.findSlot(asn, host))));
        }

        @Override
        public void writeTo(ByteBuf output) {
            output.writeByte(TYPE).writeInt(asn).writeInt(revision).writeBytes(host.toBytes());
        }
    }

    /** Makes a standby the committer, unless the network has moved past the state that the standby has checked. */
    record TakeOver(int asn, int revision, int lastEpoch, long securitySequence, Fingerprint host)
            implements HostOperation {
        static final int TYPE = 11;

        public TakeOver {
            Conflicts.requireNonZero(asn);
        }

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            return state.findSlot(asn, host) == state.getNetwork(asn).slots().committerSlot();
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            NetworkRecord network = state.getNetwork(asn);
            if (network.lastEpoch() != lastEpoch || network.securitySequence() != securitySequence) {
                return Asn.format(asn) + " is at epoch " + network.lastEpoch() + " and security sequence number "
                        + network.securitySequence() + ", but the takeover cites " + lastEpoch + " and "
                        + securitySequence;
            }
            String conflict = Conflicts.findBindingConflict(state, asn, host);
            return conflict != null ? conflict : Conflicts.findRevisionConflict(state, asn, revision);
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            NetworkRecord network = state.getNetwork(asn);
            state.putNetwork(network.withSlots(network.slots().withCommitter(state.findSlot(asn, host))));
        }

        @Override
        public void writeTo(ByteBuf output) {
            output.writeByte(TYPE).writeInt(asn).writeInt(revision).writeInt(lastEpoch);
            output.writeLong(securitySequence).writeBytes(host.toBytes());
        }
    }

    /** Changes only the host table, so mirrors see no change of any network. */
    record SetRoute(int asn, Fingerprint host, int routeRevision, HostRoute route) implements HostOperation {
        static final int TYPE = 12;

        public SetRoute {
            Conflicts.requireNonZero(asn);
        }

        @Override
        public boolean isPermittedFrom(Fingerprint sender) {
            return host.equals(sender);
        }

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            HostTable.Row row = state.hosts.findRow(host);
            return row != null && route.equals(row.route());
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            String conflict = Conflicts.findBindingConflict(state, asn, host);
            if (conflict != null) {
                return conflict;
            }
            for (int relayIndex : route.relayIndexes()) {
                if (state.relays.findRelay(relayIndex) == null) {
                    return "relay " + relayIndex + " is not listed";
                }
            }
            int current = state.hosts.getRow(state.hosts.findIndex(host)).routeRevision();
            return current == routeRevision
                    ? null
                    : "the route of host " + host + " is at revision " + current + ", not " + routeRevision;
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            state.editHosts().updateRow(state.hosts.findIndex(host), row -> row.withRoute(routeRevision + 1, route));
        }

        @Override
        public void writeTo(ByteBuf output) {
            route.writeTo(output.writeByte(TYPE)
                    .writeInt(asn)
                    .writeBytes(host.toBytes())
                    .writeInt(routeRevision));
        }
    }

    record CheckpointLedger(int asn, Fingerprint host, long sequence) implements HostOperation {
        static final int TYPE = 8;

        public CheckpointLedger {
            Conflicts.requireNonZero(asn);
        }

        @Override
        public boolean isInEffect(DirectoryEditor state) {
            HostTable.Row row = state.hosts.findRow(host);
            return row != null && row.ledgerSequence() >= sequence;
        }

        @Override
        public @Nullable String findConflict(DirectoryEditor state) {
            return isInEffect(state)
                    ? "ledger sequence number " + sequence + " does not increase"
                    : Conflicts.findBindingConflict(state, asn, host);
        }

        @Override
        public void applyTo(DirectoryEditor state) {
            state.setLedgerSequence(state.hosts.findIndex(host), sequence);
        }

        @Override
        public void writeTo(ByteBuf output) {
            output.writeByte(TYPE).writeInt(asn).writeBytes(host.toBytes()).writeLong(sequence);
        }
    }
}
