package org.hopproof.leaks;

import java.util.Objects;
import org.hopproof.core.BadInputException;
import org.hopproof.net.HttpUrls;
import org.jspecify.annotations.Nullable;

/**
 * The {@code [leaks]} table of a node's configuration.
 *
 * @param webhookUrl receives a POST when an incident starts and when it ends
 * @param holdDownSeconds how long after its last route an incident can resume; its end is notified after that
 */
public record LeakSettings(@Nullable String webhookUrl, Integer holdDownSeconds) {
    public static final LeakSettings DEFAULT = new LeakSettings(null, 60);

    private static final int MAX_HOLD_DOWN_SECONDS = 86_400;

    public LeakSettings {
        holdDownSeconds = Objects.requireNonNullElse(holdDownSeconds, 60);
        if (holdDownSeconds < 0 || holdDownSeconds > MAX_HOLD_DOWN_SECONDS) {
            throw new BadInputException(
                    "hold_down_seconds " + holdDownSeconds + " is not between 0 and " + MAX_HOLD_DOWN_SECONDS);
        }
        if (webhookUrl != null) {
            HttpUrls.parse("webhook_url", webhookUrl);
        }
    }
}
