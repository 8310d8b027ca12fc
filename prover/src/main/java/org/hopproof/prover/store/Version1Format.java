package org.hopproof.prover.store;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Binary;
import org.hopproof.net.Database;
import org.jspecify.annotations.Nullable;

/** Reads the networks of a version 1 store or backup. Both have these rows; a backup has them in JSON. */
record Version1Format(byte @Nullable [] hostKey, List<NetworkRow> networks, List<CommitmentRow> commitments) {
    record NetworkRow(
            int asn,
            byte[] keys,
            byte @Nullable [] nextKeys,
            byte[] routerHash,
            byte[] operatorHash,
            byte[] budgetState,
            byte @Nullable [] initialPolicy) {
        StoredNetwork convert(List<CommitmentRow> commitments) {
            NetworkSecrets secrets = new NetworkSecrets(
                    NetworkSecrets.Version.INITIAL,
                    NetworkKeys.fromBytes(keys),
                    nextKeys == null ? null : NetworkKeys.fromBytes(nextKeys),
                    routerHash,
                    operatorHash,
                    budgetState,
                    List.of());
            return StoredNetwork.create(
                    asn,
                    secrets,
                    commitments.stream().map(CommitmentRow::convert).toList(),
                    initialPolicy == null ? null : decodePolicy(asn, initialPolicy),
                    false);
        }
    }

    record CommitmentRow(int asn, int epoch, int leafCount, byte[] seed, byte[] root, byte[] policy) {
        StoredCommitment convert() {
            return new StoredCommitment(
                    decodePolicy(asn, policy), epoch, leafCount, seed, root, CommitmentMetadata.NONE);
        }
    }

    private static Policy decodePolicy(int asn, byte[] bytes) {
        return Binary.decode(bytes, input -> PolicyCodec.readPolicy(asn, input));
    }

    static Version1Format readTables(Database database) throws IOException {
        return new Version1Format(
                null,
                database.queryRows(
                        "SELECT * FROM networks ORDER BY asn",
                        row -> new NetworkRow(
                                (int) row.getLong("asn"),
                                row.getBytes("keys"),
                                row.getBytes("next_keys"),
                                row.getBytes("router_hash"),
                                row.getBytes("operator_hash"),
                                row.getBytes("budget_state"),
                                row.getBytes("initial_policy"))),
                database.queryRows(
                        "SELECT * FROM commitments ORDER BY asn, epoch",
                        row -> new CommitmentRow(
                                (int) row.getLong("asn"),
                                row.getInt("epoch"),
                                row.getInt("leaf_count"),
                                row.getBytes("seed"),
                                row.getBytes("root"),
                                row.getBytes("policy"))));
    }

    List<StoredNetwork> convertNetworks() {
        Map<Integer, List<CommitmentRow>> rowsByAsn = commitments.stream().collect(groupingBy(CommitmentRow::asn));
        return networks.stream()
                .map(network -> network.convert(rowsByAsn.getOrDefault(network.asn(), List.of())))
                .toList();
    }
}
