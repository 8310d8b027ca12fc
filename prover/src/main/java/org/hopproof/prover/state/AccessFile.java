package org.hopproof.prover.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.hopproof.core.BadInputException;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Binary;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.Identity;
import org.hopproof.net.Json;
import org.hopproof.prover.state.proto.NetworkState;
import org.jspecify.annotations.Nullable;

/**
 * The secret JSON file with which a writer reaches the records of its networks. No change of a record outdates it.
 *
 * @param keySeed the seed of a recovery key or an invitation; null for a host, whose key is its TLS key
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record AccessFile(int version, byte @Nullable [] keySeed, List<Network> networks) {
    /** The name under which {@code init} writes the recovery key, beside the host's own file. */
    public static final String RECOVERY_KEY_NAME = "recovery.key";

    public static final String FILE_NAME = "access.json";

    private static final int VERSION = 1;

    /** @param firstRecord the encoded record of a new network, until the log has a record */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Network(long asn, byte[] presharedKey, byte @Nullable [] firstRecord) {
        public Network(long asn, byte[] presharedKey, byte @Nullable [] firstRecord) {
            if (Asn.fromLong(asn) == 0) {
                throw new BadInputException("asn is missing or 0");
            }
            Binary.requireLength("preshared_key", presharedKey, Sha256.LENGTH);
            this.asn = asn;
            this.presharedKey = presharedKey;
            this.firstRecord = firstRecord;
        }

        /** Returns the entry of a network whose record another writer has created. */
        public static Network of(NetworkOrigin origin) {
            return new Network(Asn.toLong(origin.asn()), origin.getPresharedKey(), null);
        }

        /** Returns the entry of a network whose first record this host creates. */
        public static Network ofNew(NetworkState firstRecord) {
            return new Network(
                    Asn.toLong(firstRecord.getAsn()),
                    StateCipher.derivePresharedKey(firstRecord),
                    firstRecord.toByteArray());
        }

        private NetworkOrigin toOrigin() {
            if (firstRecord == null) {
                return new NetworkOrigin.Existing(Asn.fromLong(asn), presharedKey);
            }
            try {
                NetworkOrigin origin = new NetworkOrigin.Created(NetworkState.parseFrom(firstRecord));
                if (Asn.toLong(origin.asn()) == asn && Arrays.equals(origin.getPresharedKey(), presharedKey)) {
                    return origin;
                }
                throw new BadInputException("first_record of AS" + asn + " belongs to another network");
            } catch (InvalidProtocolBufferException e) {
                throw new BadInputException("first_record of AS" + asn + " is damaged", e);
            }
        }
    }

    public AccessFile(int version, byte @Nullable [] keySeed, List<Network> networks) {
        Binary.requireVersion("access file", version, VERSION);
        if (keySeed != null) {
            Binary.requireLength("key_seed", keySeed, Sha256.LENGTH);
        }
        if (networks == null
                || networks.isEmpty()
                || networks.stream().anyMatch(network -> network == null)
                || networks.stream().map(Network::asn).distinct().count() < networks.size()) {
            throw new BadInputException("networks is missing or empty, or names a network twice");
        }
        this.version = version;
        this.keySeed = keySeed;
        this.networks = networks;
    }

    /** Returns the name of the recovery key of one of a host's networks. */
    public static String getRecoveryKeyName(int asn) {
        return "recovery-" + Asn.toLong(asn) + ".key";
    }

    public static AccessFile createForHost(List<Network> networks) {
        return new AccessFile(VERSION, null, networks);
    }

    /** Returns a new recovery key or invitation, which works for each of {@code origins} once its record lists the key. */
    public static AccessFile generateKey(List<? extends NetworkOrigin> origins) {
        return new AccessFile(
                VERSION,
                Secrets.generateBytes(Sha256.LENGTH),
                origins.stream().map(Network::of).toList());
    }

    public static AccessFile load(Path file) throws IOException {
        return Json.readFile(Json.MAPPER, file, AccessFile.class);
    }

    /** Replaces {@code file}, with mode 0600. */
    public void save(Path file) throws IOException {
        DurableFiles.writeSecret(
                file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
    }

    /** Returns the TLS key of a recovery key or an invitation. */
    public Identity deriveIdentity() {
        if (keySeed == null) {
            throw new BadInputException("the file has no key_seed, so it is neither a recovery key nor an invitation");
        }
        return Identity.derive(keySeed);
    }

    public List<NetworkOrigin> listOrigins() {
        return networks.stream().map(Network::toOrigin).toList();
    }

    /** Drops the first record of each network that has a record, since it holds keys that a rotation should end. */
    public AccessFile withoutFirstRecords(IntPredicate hasRecord) {
        return new AccessFile(
                version,
                keySeed,
                networks.stream()
                        .map(network -> hasRecord.test(Asn.fromLong(network.asn))
                                ? new Network(network.asn, network.presharedKey, null)
                                : network)
                        .toList());
    }
}
