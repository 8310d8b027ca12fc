package org.hopproof.leaks.aspa;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.URI;
import java.util.Objects;
import org.hopproof.core.BadInputException;
import org.hopproof.net.HttpUrls;

/**
 * The {@code [aspa]} table of a node's configuration.
 *
 * @param source the JSON output of an RPKI validator: a file, or an HTTP or HTTPS URL
 * @param refreshSeconds the time between two checks of the source: by default 2 s for a file and 300 s for a URL
 * @param maxAgeSeconds the age from which the records are stale and not used
 * @param allowPlainHttp accepts plain HTTP from another machine. Off by default, because whoever can alter the records makes
 *     the routers reject any non-member's routes; set it if the link is protected otherwise (journal/standards-review.md)
 */
public record AspaSettings(String source, Integer refreshSeconds, Integer maxAgeSeconds, boolean allowPlainHttp) {
    /** The default expire interval of the RPKI-to-Router protocol (RFC 8210). */
    private static final int DEFAULT_MAX_AGE_SECONDS = 7200;

    public AspaSettings {
        if (source == null || source.isBlank()) {
            throw new BadInputException("source is missing; expected the file or URL of a validator's JSON output");
        }
        boolean isUrl = source.contains("://");
        if (isUrl) {
            checkUrl("source", source, allowPlainHttp);
        }
        refreshSeconds = Objects.requireNonNullElse(refreshSeconds, isUrl ? 300 : 2);
        maxAgeSeconds =
                Objects.requireNonNullElse(maxAgeSeconds, Math.max(DEFAULT_MAX_AGE_SECONDS, 2 * refreshSeconds));
        if (refreshSeconds < 1 || maxAgeSeconds <= refreshSeconds) {
            throw new BadInputException("refresh_seconds " + refreshSeconds
                    + " must be at least 1 and less than max_age_seconds " + maxAgeSeconds);
        }
    }

    /** Returns the default settings for {@code source}. */
    @SuppressWarnings("NullAway")
    public static AspaSettings of(String source) {
        return new AspaSettings(source, null, null, false);
    }

    /** @throws BadInputException naming {@code field}, unless records may be downloaded from the URL {@code text} */
    static void checkUrl(String field, String text, boolean allowPlainHttp) {
        URI url = HttpUrls.parse(field, text);
        if (!allowPlainHttp && !"https".equalsIgnoreCase(url.getScheme()) && !isLoopback(url.getHost())) {
            throw new BadInputException(field + " is plain HTTP to another machine, so altered records could reject"
                    + " routes; use HTTPS, a loopback address or a file, or set allow_plain_http = true if the link is"
                    + " protected otherwise");
        }
    }

    /** Resolves no name, since its address can change. */
    private static boolean isLoopback(String host) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
        return address == null ? host.equalsIgnoreCase("localhost") : address.isLoopbackAddress();
    }
}
