package org.hopproof.prover.state;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.state.proto.Writer;
import org.hopproof.prover.state.proto.Writer.Role;
import org.jspecify.annotations.Nullable;

/** The changes of a record's writers. A listed host binds itself in the directory when it first runs. */
public final class HostChanges {
    private HostChanges() {}

    /** Lists {@code host}, which is a new host or an invitation. */
    public static Change addHost(WriterKey host) {
        return Change.of((state, context) -> putHost(state, host, writer -> false));
    }

    /** Lists {@code host} in the place of {@code replaced}: a lost host, or the invitation that {@code host} has used. */
    public static Change replaceHost(Fingerprint replaced, WriterKey host) {
        return Change.of((state, context) -> {
            checkIsHost(state, replaced);
            String address = findAddress(state, replaced);
            NetworkState updated =
                    putHost(state, host, writer -> States.getFingerprint(writer).equals(replaced));
            return address == null ? updated : putAddress(updated, host.getFingerprint(), address);
        });
    }

    /** Makes {@code host} the only host. */
    public static Change moveNetwork(WriterKey host) {
        return Change.of((state, context) -> putHost(state, host, writer -> writer.getRole() == Role.HOST));
    }

    /** After this change {@code host} can neither read nor write, although it knows the network's keys and tokens. */
    public static Change removeHost(Fingerprint host) {
        return Change.of((state, context) -> {
            checkIsHost(state, host);
            if (States.listHosts(state).size() == 1) {
                throw new BadInputException("host " + host + " is the only host of " + Asn.format(state.getAsn()));
            }
            return dropDerivedKeyAfterRemoval(
                    state,
                    replaceWriters(
                            state, writer -> States.getFingerprint(writer).equals(host), Stream.empty()));
        });
    }

    /** Lists {@code key} as the recovery key, and ends the one before it. */
    public static Change setRecoveryKey(WriterKey key) {
        return Change.of((state, context) -> {
            if (States.listHosts(state).contains(key.getFingerprint())) {
                throw new BadInputException("key " + key.getFingerprint() + " belongs to a host");
            }
            return putRecoveryKey(state, key.toWriter(Role.RECOVERY));
        });
    }

    /** Names {@code host} by {@code address}, if the record lists it. */
    public static NetworkState putAddress(NetworkState state, Fingerprint host, String address) {
        return States.listHosts(state).contains(host)
                ? state.toBuilder()
                        .putHostAddresses(getAddressKey(host), address)
                        .build()
                : state;
    }

    public static @Nullable String findAddress(NetworkState state, Fingerprint host) {
        return state.getHostAddressesMap().get(getAddressKey(host));
    }

    private static long getAddressKey(Fingerprint host) {
        return ByteBuffer.wrap(host.toBytes()).getLong();
    }

    /** Returns {@code state} with the recovery key that its current keys determine. */
    public static NetworkState deriveRecoveryKey(NetworkState state) {
        WriterKey key = new WriterKey(WriterKey.deriveRecoveryIdentity(States.getKeys(state)));
        return putRecoveryKey(state, key.toWriter(Role.DERIVED_RECOVERY));
    }

    private static NetworkState putRecoveryKey(NetworkState state, Writer key) {
        return replaceWriters(state, writer -> writer.getRole() != Role.HOST, Stream.of(key));
    }

    /** Replaces the entry of {@code entry}'s fingerprint, or appends it. */
    public static NetworkState putWriter(NetworkState state, Writer entry) {
        for (int index = 0; index < state.getWritersCount(); index++) {
            if (state.getWriters(index).getFingerprint().equals(entry.getFingerprint())) {
                return state.toBuilder().setWriters(index, entry).build();
            }
        }
        return state.toBuilder().addWriters(entry).build();
    }

    /** The host has the present configured limits until it reports its own. */
    private static NetworkState putHost(NetworkState state, WriterKey host, Predicate<Writer> isReplaced) {
        Writer listed = States.findWriter(state, host.getFingerprint());
        if (listed != null && listed.getRole() != Role.HOST) {
            throw new BadInputException("key " + host.getFingerprint() + " is the recovery key");
        }
        NetworkState updated = putWriter(
                replaceWriters(state, isReplaced, Stream.empty()),
                host.toWriter(Role.HOST).toBuilder()
                        .setConfiguredLimits(States.toLimits(States.getConfiguredLimits(state)))
                        .build());
        if (States.listHosts(updated).size() > Directory.SLOT_COUNT) {
            throw new BadInputException(Asn.format(state.getAsn()) + " has the limit of " + Directory.SLOT_COUNT
                    + " hosts; remove one first");
        }
        return dropDerivedKeyAfterRemoval(state, updated);
    }

    /** A removed host, and whoever holds a used invitation, has been able to read the keys from which that key derives. */
    private static NetworkState dropDerivedKeyAfterRemoval(NetworkState before, NetworkState after) {
        return States.listHosts(after).containsAll(States.listHosts(before))
                ? after
                : replaceWriters(after, writer -> writer.getRole() == Role.DERIVED_RECOVERY, Stream.empty());
    }

    private static NetworkState replaceWriters(NetworkState state, Predicate<Writer> isRemoved, Stream<Writer> added) {
        List<Writer> writers = Stream.concat(state.getWritersList().stream().filter(isRemoved.negate()), added)
                .toList();
        NetworkState.Builder updated = state.toBuilder().clearWriters().addAllWriters(writers);
        state.getWritersList().stream()
                .filter(isRemoved)
                .forEach(writer -> updated.removeHostAddresses(getAddressKey(States.getFingerprint(writer))));
        return updated.build();
    }

    private static void checkIsHost(NetworkState state, Fingerprint host) {
        if (!States.listHosts(state).contains(host)) {
            throw new BadInputException(Asn.format(state.getAsn()) + " has no host " + host);
        }
    }
}
