package org.hopproof.prover.migration;

import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Binary;
import org.jspecify.annotations.Nullable;

/**
 * One network in an old store or backup. The directory decides which of its secrets and commitments are current.
 *
 * @param pendingSecrets a change that was saved before the log had it
 * @param commitments by ascending epoch
 * @param customerEdits see {@link #getEditedPolicy}
 * @param initialPolicy what a provisioned network commits first
 * @param missedSequence a security sequence number that the host has seen in the log and never had the secrets of, or 0
 * @param loggedRootPrefix the first bytes of the latest root that the host has seen in the log, or 0
 */
record OldNetwork(
        int asn,
        OldSecrets secrets,
        @Nullable OldSecrets pendingSecrets,
        List<OldCommitment> commitments,
        Map<Integer, Long> customerEdits,
        @Nullable Policy initialPolicy,
        boolean isInitiallySealing,
        long missedSequence,
        long loggedRootPrefix,
        List<NetworkKeys> retiredKeys) {
    /** Set by version 0.4.0 in the byte that ends the encoding of 0.3.0. */
    private static final int EXTENSION_FLAG = 2;

    /** The key of {@link #customerEdits} that marks a replacement of the whole list. */
    private static final int WHOLE_LIST = 0;

    /** The row of format 1, as a table and as JSON. */
    record Version1Row(
            int asn,
            byte[] keys,
            byte @Nullable [] nextKeys,
            byte[] routerHash,
            byte[] operatorHash,
            byte[] budgetState,
            byte @Nullable [] initialPolicy) {
        OldNetwork convert(List<OldCommitment.Version1Row> commitments) {
            return new OldNetwork(
                    asn,
                    new OldSecrets(
                            0,
                            0,
                            List.of(),
                            NetworkKeys.fromBytes(keys),
                            nextKeys == null ? null : NetworkKeys.fromBytes(nextKeys),
                            routerHash,
                            operatorHash,
                            budgetState,
                            List.of()),
                    null,
                    commitments.stream().map(OldCommitment.Version1Row::convert).toList(),
                    Map.of(),
                    initialPolicy == null ? null : Binary.decode(initialPolicy, input -> readPolicy(asn, input)),
                    false,
                    0,
                    0,
                    List.of());
        }
    }

    /** Reads format 2, or else format 3 or 4, which identify themselves. */
    static OldNetwork decode(byte[] encoded, boolean isVersion2) {
        return Binary.decode(encoded, input -> readFrom(input, isVersion2));
    }

    private static OldNetwork readFrom(ByteBuf input, boolean isVersion2) {
        int asn = input.readInt();
        OldSecrets secrets = OldSecrets.readFrom(input);
        OldSecrets pending = Binary.readOptional(input, OldSecrets::readFrom);
        List<OldCommitment> rows = Binary.readList(input, row -> OldCommitment.readFrom(asn, row, isVersion2));
        Map<Integer, Long> edits = readCustomerEdits(input.skipBytes(Integer.BYTES));
        Policy initialPolicy = Binary.readOptional(input, policy -> readPolicy(asn, policy));
        boolean isInitiallySealing = !isVersion2 && input.readBoolean();
        if (isVersion2 || (input.readByte() & EXTENSION_FLAG) == 0) {
            return new OldNetwork(
                    asn, secrets, pending, rows, edits, initialPolicy, isInitiallySealing, 0, 0, List.of());
        }
        secrets = secrets.readRequestIds(input);
        pending = pending == null ? null : pending.readRequestIds(input);
        rows = rows.stream()
                .map(row -> row.withBaseSeed(Binary.readBytes(input)))
                .toList();
        long missedSequence = input.readLong();
        long loggedRootPrefix = input.readLong();
        input.skipBytes(Long.BYTES * Binary.readCount(input));
        List<NetworkKeys> retiredKeys = Binary.readList(input, OldSecrets::readKeys);
        // The rest is the state of the protocol between hosts.
        input.skipBytes(input.readableBytes());
        return new OldNetwork(
                asn,
                secrets,
                pending,
                rows,
                edits,
                initialPolicy,
                isInitiallySealing,
                missedSequence,
                loggedRootPrefix,
                retiredKeys);
    }

    static Policy readPolicy(int asn, ByteBuf input) {
        return new Policy(asn, readAsns(input), readAsns(input), readAsns(input));
    }

    static int[] readAsns(ByteBuf input) {
        return IntStream.range(0, Binary.readCount(input))
                .map(index -> input.readInt())
                .toArray();
    }

    static Map<Integer, Long> readCustomerEdits(ByteBuf input) {
        Map<Integer, Long> versions = new HashMap<>();
        for (int remaining = Binary.readCount(input); remaining > 0; remaining--) {
            versions.put(input.readInt(), input.readLong());
        }
        return versions;
    }

    /**
     * Returns the policy that is in effect with {@code row}. The edits of the network and of the row override its customers:
     * for each ASN the highest version wins, which is odd for a customer, and that of {@link #WHOLE_LIST} voids all below it.
     */
    Policy getEditedPolicy(OldCommitment row) {
        Map<Integer, Long> versions = new HashMap<>(customerEdits);
        row.customerEdits().forEach((customer, version) -> versions.merge(customer, version, Math::max));
        long minVersion = versions.getOrDefault(WHOLE_LIST, 0L);
        IntStream unedited = IntStream.of(row.policy().customers())
                .filter(customer -> minVersion == 0 && !versions.containsKey(customer));
        IntStream added = versions.entrySet().stream()
                .filter(edit -> edit.getValue() % 2 == 1 && edit.getValue() > minVersion)
                .mapToInt(Map.Entry::getKey);
        return new Policy(
                asn,
                row.policy().providers(),
                row.policy().peers(),
                IntStream.concat(unedited, added).toArray());
    }

    /** Omits the secrets. */
    @Override
    public String toString() {
        return "OldNetwork[" + Integer.toUnsignedString(asn) + "]";
    }
}
