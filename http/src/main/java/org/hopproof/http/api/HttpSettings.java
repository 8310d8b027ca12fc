package org.hopproof.http.api;

import java.util.List;
import java.util.Objects;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Address;
import org.jspecify.annotations.Nullable;

/**
 * The {@code [http]} table of a node's configuration. A loopback listener accepts plain HTTP and TLS; any other
 * accepts TLS only.
 *
 * @param certificateFile a PEM certificate chain for browsers; without it they are shown the self-signed host key
 * @param keyFile the PKCS #8 PEM key of that certificate
 * @param hostNames the DNS names accepted in a {@code Host} header, besides IP addresses, {@code localhost} and the
 *     name in {@code listen}
 */
public record HttpSettings(
        Address listen,
        @Nullable String certificateFile,
        @Nullable String keyFile,
        List<String> hostNames) {
    public static final int DEFAULT_PORT = 8474;

    /** The TLS server name with which a client asks for the host key, whatever certificate browsers are shown. */
    static final String HOST_KEY_SERVER_NAME = "host-key.hopproof.invalid";

    public HttpSettings {
        listen = Objects.requireNonNullElse(listen, new Address("127.0.0.1", DEFAULT_PORT));
        hostNames = List.copyOf(Objects.requireNonNullElse(hostNames, List.of()));
        if ((certificateFile == null) != (keyFile == null)) {
            throw new BadInputException("certificate_file and key_file must be given together");
        }
    }

    public static HttpSettings of(Address listen) {
        return new HttpSettings(listen, null, null, List.of());
    }
}
