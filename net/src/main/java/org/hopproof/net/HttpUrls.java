package org.hopproof.net;

import java.net.URI;
import java.net.URISyntaxException;
import org.hopproof.core.BadInputException;

/** URLs in configuration files. A URL may hold a secret, so no message quotes it. */
public final class HttpUrls {
    private HttpUrls() {}

    public static boolean hasHttpScheme(String text) {
        return text.matches("(?is)https?://.*");
    }

    /** @throws BadInputException naming {@code field}, unless {@code text} is an HTTP or HTTPS URL with a host */
    public static URI parse(String field, String text) {
        try {
            URI url = new URI(text).parseServerAuthority();
            if (!hasHttpScheme(text) || url.getHost() == null || url.getUserInfo() != null) {
                throw new BadInputException(
                        field + " is not of the form https://host/path or http://host/path, without a user name");
            }
            return url;
        } catch (URISyntaxException e) {
            throw new BadInputException(field + " is not a URL: " + e.getReason() + " at index " + e.getIndex(), e);
        }
    }
}
