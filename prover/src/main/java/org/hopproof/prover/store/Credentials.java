package org.hopproof.prover.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.core.crypto.Sha256;

/** Bearer credentials. Each has 192 random bits, so an unsalted SHA-256 is enough to store it. */
public final class Credentials {
    public static final String METRICS_PREFIX = "hp1m_";
    private static final String PREFIX = "hp1_";
    private static final int RANDOM_LENGTH = 24;

    private Credentials() {}

    public static String generate() {
        return PREFIX + HexFormat.of().formatHex(Secrets.generateBytes(RANDOM_LENGTH));
    }

    /** Returns the credential that opens only the metrics. It reveals nothing of the router's, and changes with it. */
    public static String deriveMetricsCredential(byte[] routerCredentialHash) {
        byte[] derived = hash("hopproof metrics credential 1:" + HexFormat.of().formatHex(routerCredentialHash));
        return METRICS_PREFIX + HexFormat.of().formatHex(derived, 0, RANDOM_LENGTH);
    }

    public static byte[] hash(String credential) {
        return Sha256.hash(credential.getBytes(UTF_8));
    }
}
