package org.hopproof.node.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.path.Asn;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;

/**
 * A node's keys, credential hashes, policies and seeds. It omits the budget ledger, which is out of date as soon as it
 * is copied. The file is a magic number with the format version, the SHA-256 of the body, and the body in JSON.
 *
 * @param hostKey the host's PEM file; absent from the backup of one network, since it speaks for the others too
 */
public record Backup(byte @Nullable [] hostKey, List<StoredNetwork> networks, List<StoredCommitment> commitments) {
    private static final byte[] MAGIC = {'H', 'P', 'B', 'A', 'C', 'K', 'U', 'P', 1};
    private static final int BODY_OFFSET = MAGIC.length + Sha256.LENGTH;
    private static final long MAX_FILE_LENGTH = 1L << 30;

    private record NetworkEntry(
            int asn,
            byte[] keys,
            byte @Nullable [] nextKeys,
            byte[] routerHash,
            byte[] operatorHash,
            byte[] budgetState,
            byte @Nullable [] initialPolicy) {
        static NetworkEntry encode(StoredNetwork network) {
            return new NetworkEntry(
                    network.asn(),
                    network.keys().toBytes(),
                    network.nextKeys() == null ? null : network.nextKeys().toBytes(),
                    network.routerCredentialHash(),
                    network.operatorCredentialHash(),
                    network.budgetState(),
                    network.initialPolicy() == null ? null : PolicyCodec.encode(network.initialPolicy()));
        }

        StoredNetwork decode() {
            return new StoredNetwork(
                    asn,
                    NetworkKeys.fromBytes(keys),
                    nextKeys == null ? null : NetworkKeys.fromBytes(nextKeys),
                    routerHash,
                    operatorHash,
                    budgetState,
                    initialPolicy == null ? null : PolicyCodec.decode(asn, initialPolicy),
                    false);
        }
    }

    private record CommitmentEntry(int asn, int epoch, int leafCount, byte[] seed, byte[] root, byte[] policy) {
        static CommitmentEntry encode(StoredCommitment row) {
            return new CommitmentEntry(
                    row.policy().asn(),
                    row.epoch(),
                    row.leafCount(),
                    row.seed(),
                    row.root(),
                    PolicyCodec.encode(row.policy()));
        }

        StoredCommitment decode() {
            return new StoredCommitment(PolicyCodec.decode(asn, policy), epoch, leafCount, seed, root);
        }
    }

    private record Body(byte @Nullable [] hostKey, List<NetworkEntry> networks, List<CommitmentEntry> commitments) {}

    /** Returns the part about {@code asn}, without the host key. */
    public Backup selectNetwork(int asn) {
        List<StoredNetwork> selected =
                networks.stream().filter(network -> network.asn() == asn).toList();
        if (selected.isEmpty()) {
            throw new BadInputException("this node does not run " + Asn.format(asn));
        }
        return new Backup(
                null,
                selected,
                commitments.stream().filter(row -> row.policy().asn() == asn).toList());
    }

    /** Writes the backup with mode 0600. */
    public void save(Path file) throws IOException {
        byte[] body = Json.MAPPER.writeValueAsBytes(new Body(
                hostKey,
                networks.stream().map(NetworkEntry::encode).toList(),
                commitments.stream().map(CommitmentEntry::encode).toList()));
        DurableFiles.writeSecret(
                file,
                ByteBuffer.allocate(BODY_OFFSET + body.length)
                        .put(MAGIC)
                        .put(Sha256.hash(body))
                        .put(body)
                        .array());
    }

    /** Raises {@link BadInputException} if {@code file} is not an intact backup. */
    public static Backup load(Path file) throws IOException {
        byte[] bytes =
                Files.isDirectory(file) || Files.size(file) > MAX_FILE_LENGTH ? new byte[0] : Files.readAllBytes(file);
        if (bytes.length < BODY_OFFSET || !Arrays.equals(bytes, 0, MAGIC.length, MAGIC, 0, MAGIC.length)) {
            throw new BadInputException(
                    file + " is not a hopproof backup of format version " + MAGIC[MAGIC.length - 1]);
        }
        byte[] json = Arrays.copyOfRange(bytes, BODY_OFFSET, bytes.length);
        if (!Arrays.equals(bytes, MAGIC.length, BODY_OFFSET, Sha256.hash(json), 0, Sha256.LENGTH)) {
            throw new BadInputException(file + " is truncated or corrupt: its checksum does not match");
        }
        Body body = Json.MAPPER.readValue(json, Body.class);
        return new Backup(
                body.hostKey(),
                body.networks().stream().map(NetworkEntry::decode).toList(),
                body.commitments().stream().map(CommitmentEntry::decode).toList());
    }
}
