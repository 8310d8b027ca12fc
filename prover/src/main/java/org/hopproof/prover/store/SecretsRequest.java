package org.hopproof.prover.store;

import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Binary;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.BudgetState;

/** A change of a network's secrets that a command leaves in the store, and that the node records in the log. */
public record SecretsRequest(Kind kind, byte[] value) {
    /** Names are stored values. */
    public enum Kind {
        ROUTER_CREDENTIAL,
        OPERATOR_CREDENTIAL,
        KEY_ROTATION,
        ADD_HOSTS,
        REMOVE_HOST,
        /** The only request that outdated secrets accept. */
        REVOKE_ALL
    }

    /** A request in the store. It applies once, to secrets that lack its id. {@code timeMillis} orders one host's queue. */
    public record Queued(int asn, long timeMillis, SecretsRequest request) {
        public long computeId() {
            return ByteBuffer.wrap(Sha256.hash(Binary.encode(output -> {
                        Binary.writeString(
                                output.writeLong(timeMillis), request.kind().name());
                        output.writeBytes(request.value());
                    })))
                    .getLong();
        }

        public boolean isIncludedIn(NetworkSecrets secrets) {
            return secrets.version().requestIds().contains(computeId());
        }
    }

    public static SecretsRequest replaceCredential(Access access, String credential) {
        return new SecretsRequest(
                access == Access.ROUTER ? Kind.ROUTER_CREDENTIAL : Kind.OPERATOR_CREDENTIAL,
                Credentials.hash(credential));
    }

    /** The log must hold the keys of an unfinished rotation before this request applies. */
    public static SecretsRequest rotateKeys(NetworkKeys nextKeys) {
        return new SecretsRequest(Kind.KEY_ROTATION, nextKeys.toBytes());
    }

    /** Adds hosts, or gives listed ones a new address. It has no effect if the network would have too many. */
    public static SecretsRequest addHosts(List<HostRecord> hosts) {
        return new SecretsRequest(Kind.ADD_HOSTS, Binary.encode(output -> {
            Binary.writeList(output, hosts, HostRecord::writeTo);
            // The log shows a hash of the request's id, which must not confirm a guessed address.
            output.writeBytes(Secrets.generateBytes(Long.BYTES));
        }));
    }

    public static SecretsRequest removeHost(Fingerprint host) {
        return new SecretsRequest(Kind.REMOVE_HOST, host.toBytes());
    }

    /** Ends all access that a lost change may have ended: credentials, tokens, standbys and questions without a token. */
    public static SecretsRequest revokeAll(String routerCredential, String operatorCredential) {
        return new SecretsRequest(
                Kind.REVOKE_ALL,
                Binary.encode(output -> output.writeBytes(Credentials.hash(routerCredential))
                        .writeBytes(Credentials.hash(operatorCredential))));
    }

    /** Like {@link #revokeAll(String, String)}, for a stopped node, whose outdated secrets it replaces only while the log holds {@code loggedSequence}. */
    public static SecretsRequest revokeAll(String routerCredential, String operatorCredential, long loggedSequence) {
        byte[] hashes = revokeAll(routerCredential, operatorCredential).value();
        return new SecretsRequest(
                Kind.REVOKE_ALL,
                Binary.encode(output -> output.writeBytes(hashes).writeLong(loggedSequence)));
    }

    /** Returns whether this is a revocation that was made while the log held {@code loggedSequence}. */
    public boolean citesSequence(long loggedSequence) {
        return kind == Kind.REVOKE_ALL
                && value.length > 2 * Sha256.LENGTH
                && ByteBuffer.wrap(value).getLong(2 * Sha256.LENGTH) == loggedSequence;
    }

    /** {@code configuredSettings} are the limits of the host's configuration. */
    public NetworkSecrets applyTo(NetworkSecrets secrets, BudgetSettings configuredSettings) {
        return switch (kind) {
            case ROUTER_CREDENTIAL, OPERATOR_CREDENTIAL -> applyCredentials(secrets);
            case KEY_ROTATION ->
                secrets.withKeys(
                        Objects.requireNonNullElse(secrets.nextKeys(), secrets.keys()), NetworkKeys.fromBytes(value));
            case ADD_HOSTS -> putHosts(secrets, Binary.readList(Unpooled.wrappedBuffer(value), HostRecord::readFrom));
            case REMOVE_HOST ->
                secrets.withHosts(secrets.hosts().stream()
                        .filter(host -> !host.fingerprint().equals(Fingerprint.fromBytes(value)))
                        .toList());
            case REVOKE_ALL ->
                applyCredentials(secrets)
                        .withBudgetState(
                                BudgetState.decode(secrets.budgetState()).closeAll(configuredSettings))
                        .withHosts(List.of());
        };
    }

    /** Returns {@code secrets} with the credentials that this request sets, and without its other effects. */
    public NetworkSecrets applyCredentials(NetworkSecrets secrets) {
        return switch (kind) {
            case ROUTER_CREDENTIAL -> secrets.withCredentialHashes(value, secrets.operatorCredentialHash());
            case OPERATOR_CREDENTIAL -> secrets.withCredentialHashes(secrets.routerCredentialHash(), value);
            case REVOKE_ALL ->
                secrets.withCredentialHashes(
                        Arrays.copyOf(value, Sha256.LENGTH),
                        Arrays.copyOfRange(value, Sha256.LENGTH, 2 * Sha256.LENGTH));
            case KEY_ROTATION, ADD_HOSTS, REMOVE_HOST -> secrets;
        };
    }

    private static NetworkSecrets putHosts(NetworkSecrets secrets, List<HostRecord> added) {
        List<HostRecord> hosts = new ArrayList<>(secrets.hosts());
        for (HostRecord host : added) {
            int position = secrets.findHostPosition(host.fingerprint());
            if (position < 0) {
                hosts.add(host);
            } else {
                hosts.set(position, host);
            }
        }
        return hosts.size() > Directory.SLOT_COUNT ? secrets : secrets.withHosts(hosts);
    }
}
