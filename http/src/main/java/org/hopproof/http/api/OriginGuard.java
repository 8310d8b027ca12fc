package org.hopproof.http.api;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.NetUtil;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Refuses the requests that a foreign web page can make a browser send: those to a DNS name that was rebound to this
 * address, and those from another origin. Following a link to the page is allowed. Immutable.
 */
final class OriginGuard {
    private final Set<String> hostNames;

    OriginGuard(HttpSettings settings) {
        hostNames = Stream.concat(
                        Stream.of("localhost", settings.listen().host(), HttpSettings.HOST_KEY_SERVER_NAME),
                        settings.hostNames().stream())
                .map(name -> name.toLowerCase(Locale.ROOT))
                .collect(Collectors.toUnmodifiableSet());
    }

    void checkHeaders(HttpHeaders headers) throws ApiException {
        // A browser always sends Host. Health checkers that speak HTTP/1.0 may omit it.
        String authority = headers.get(HttpHeaderNames.HOST, "localhost").toLowerCase(Locale.ROOT);
        String name = authority.replaceFirst(":\\d*$", "");
        if (!hostNames.contains(name) && !NetUtil.isValidIpV4Address(name) && !NetUtil.isValidIpV6Address(name)) {
            throw new ApiException(
                    HttpResponseStatus.MISDIRECTED_REQUEST,
                    "host name '" + name + "' is not in host_names in the [http] table of the node's configuration");
        }
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        boolean isForeignOrigin = origin != null
                && !origin.equalsIgnoreCase("http://" + authority)
                && !origin.equalsIgnoreCase("https://" + authority);
        String site = headers.get("sec-fetch-site", "none");
        boolean isForeignFetch = !site.equals("none")
                && !site.equals("same-origin")
                && !"document".equals(headers.get("sec-fetch-dest"));
        if (isForeignOrigin || isForeignFetch) {
            throw new ApiException(HttpResponseStatus.FORBIDDEN, "cross-origin requests are not allowed");
        }
    }
}
