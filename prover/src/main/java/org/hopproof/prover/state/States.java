package org.hopproof.prover.state;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.bouncycastle.util.Arrays;
import org.hopproof.core.crypto.Sha256;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.budget.BudgetState;
import org.hopproof.prover.state.proto.CredentialHashes;
import org.hopproof.prover.state.proto.Keys;
import org.hopproof.prover.state.proto.Limits;
import org.hopproof.prover.state.proto.NeighborLists;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.state.proto.Writer;
import org.hopproof.prover.store.Access;
import org.hopproof.prover.store.Credentials;
import org.jspecify.annotations.Nullable;

/** Creates a network's first record, and reads the fields of a record as the types of other packages. */
public final class States {
    public static final int FORMAT_VERSION = 1;

    private States() {}

    /** Returns the record of a new network, which seals and has neither a policy nor a writer yet. */
    public static NetworkState create(int asn, NetworkKeys keys, String routerCredential, String operatorCredential) {
        return NetworkState.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setAsn(asn)
                .setKeys(Keys.newBuilder().setSecret(ByteString.copyFrom(keys.toBytes())))
                .setCredentials(CredentialHashes.newBuilder()
                        .setRouter(hashCredential(routerCredential))
                        .setOperator(hashCredential(operatorCredential)))
                .setBudget(BudgetState.deriveConfig(keys.toBytes()))
                .setIsSealingEnabled(true)
                .build();
    }

    public static NetworkKeys getKeys(NetworkState state) {
        return NetworkKeys.fromBytes(state.getKeys().getSecret().toByteArray());
    }

    /** Returns the current keys, and then the retired ones, which only sign. */
    public static List<NetworkKeys> listKeys(NetworkState state) {
        List<NetworkKeys> keys = new ArrayList<>(List.of(getKeys(state)));
        for (ByteString secret : state.getKeys().getRetiredSigningSecretsList()) {
            keys.add(NetworkKeys.fromBytes(Arrays.copyOf(secret.toByteArray(), NetworkKeys.LENGTH)));
        }
        return keys;
    }

    /** Returns the signing half of {@code keys}, as {@code retired_signing_secrets} holds it. */
    public static ByteString getSigningSecret(NetworkKeys keys) {
        return ByteString.copyFrom(keys.toBytes(), 0, SigningKey.KEY_LENGTH);
    }

    /** Returns what {@code credential} permits, or null if it is not one of this network. */
    public static @Nullable Access authenticate(NetworkState state, String credential) {
        byte[] hash = Credentials.hash(credential);
        CredentialHashes hashes = state.getCredentials();
        if (MessageDigest.isEqual(hash, hashes.getOperator().toByteArray())) {
            return Access.OPERATOR;
        }
        return MessageDigest.isEqual(hash, hashes.getRouter().toByteArray()) ? Access.ROUTER : null;
    }

    static ByteString hashCredential(String credential) {
        return ByteString.copyFrom(Credentials.hash(credential));
    }

    /** Returns empty lists if the record has no policy. */
    public static Policy getPolicy(NetworkState state) {
        return toPolicy(state.getAsn(), state.getPolicy().getLists());
    }

    public static boolean isNeighbor(NetworkState state, int asn) {
        NeighborLists lists = state.getPolicy().getLists();
        return AsnLists.contains(lists.getProvidersList(), asn)
                || AsnLists.contains(lists.getPeersList(), asn)
                || AsnLists.contains(lists.getCustomersList(), asn);
    }

    /** Returns whether the record's commitment has sealed answers. */
    public static boolean isSealed(NetworkState state) {
        return !state.getCommitment().getBundle().getTokenKey().isEmpty();
    }

    static Policy toPolicy(int asn, NeighborLists lists) {
        return new Policy(
                asn,
                AsnLists.toArray(lists.getProvidersList()),
                AsnLists.toArray(lists.getPeersList()),
                AsnLists.toArray(lists.getCustomersList()));
    }

    /** Returns the limits in effect. They depend on the record alone, so all hosts agree on them. */
    public static BudgetSettings getLimits(NetworkState state) {
        return state.getBudget().hasLimitsOverride()
                ? toSettings(state.getBudget().getLimitsOverride())
                : getConfiguredLimits(state);
    }

    /** Returns the strictest limits of the hosts' configurations. */
    public static BudgetSettings getConfiguredLimits(NetworkState state) {
        return state.getWritersList().stream()
                .filter(Writer::hasConfiguredLimits)
                .map(writer -> toSettings(writer.getConfiguredLimits()))
                .reduce(BudgetSettings::selectStricter)
                .orElse(BudgetSettings.DEFAULT);
    }

    public static BudgetSettings toSettings(Limits limits) {
        return new BudgetSettings(
                limits.getGuessLimit(),
                limits.getQuerierGuessLimit(),
                limits.hasDisclosureLimit() ? limits.getDisclosureLimit() : null,
                limits.getOpenPeerings());
    }

    public static Limits toLimits(BudgetSettings settings) {
        Limits.Builder limits = Limits.newBuilder()
                .setGuessLimit(settings.guessLimit())
                .setQuerierGuessLimit(settings.querierGuessLimit())
                .setOpenPeerings(settings.openPeerings());
        Optional.ofNullable(settings.disclosureLimit()).ifPresent(limits::setDisclosureLimit);
        return limits.build();
    }

    public static Fingerprint getFingerprint(Writer writer) {
        return Fingerprint.fromBytes(writer.getFingerprint().toByteArray());
    }

    public static List<Fingerprint> listHosts(NetworkState state) {
        return state.getWritersList().stream()
                .filter(writer -> writer.getRole() == Writer.Role.HOST)
                .map(States::getFingerprint)
                .toList();
    }

    /** Returns the hosts that the directory binds to the listed network {@code asn}. */
    public static List<Fingerprint> listBoundHosts(Directory directory, int asn) {
        int index = directory.findIndex(asn);
        List<Fingerprint> hosts = new ArrayList<>(Directory.SLOT_COUNT);
        for (int slot = 0; slot < Directory.SLOT_COUNT; slot++) {
            int hostIndex = directory.getHostIndex(index, slot);
            if (hostIndex >= 0) {
                hosts.add(directory.getHostFingerprint(hostIndex));
            }
        }
        return hosts;
    }

    /** Returns whether {@code later} has every write of {@code earlier}. */
    public static boolean includesWrites(NetworkState later, NetworkState earlier) {
        return WriteIds.includes(later, earlier);
    }

    public static @Nullable Writer findWriter(NetworkState state, Fingerprint fingerprint) {
        ByteString bytes = ByteString.copyFrom(fingerprint.toBytes());
        return state.getWritersList().stream()
                .filter(writer -> writer.getFingerprint().equals(bytes))
                .findFirst()
                .orElse(null);
    }

    static byte[] deriveSecret(String label, byte[] secret) {
        return Sha256.hash(Arrays.concatenate(label.getBytes(US_ASCII), secret));
    }

    static ByteString generateSecret(RandomGenerator random, int length) {
        byte[] secret = new byte[length];
        random.nextBytes(secret);
        return ByteString.copyFrom(secret);
    }
}
