package org.hopproof.leaks;

import java.util.Objects;
import org.hopproof.core.BadInputException;
import org.hopproof.net.HttpUrls;
import org.hopproof.verifier.WatchedTable;
import org.jspecify.annotations.Nullable;

/**
 * The {@code [leaks]} table of a node's configuration.
 *
 * @param webhookUrl receives a POST when an incident starts, changes its state and ends
 * @param holdDownSeconds how long after its last route an incident can resume; its end is notified after that
 * @param rejectionHoldSeconds how long proven leaks stay rejected once the log is stale
 * @param sendReports whether the host tells other members of leaks; it receives their reports in any case
 */
public record LeakSettings(
        @Nullable String webhookUrl, Integer holdDownSeconds, Integer rejectionHoldSeconds, Boolean sendReports) {
    private static final int DEFAULT_REJECTION_HOLD_SECONDS = (int) WatchedTable.DEFAULT_HOLD_DURATION.toSeconds();

    public static final LeakSettings DEFAULT = new LeakSettings(null, 60, DEFAULT_REJECTION_HOLD_SECONDS, true);

    private static final int MAX_SECONDS = 86_400;

    public LeakSettings {
        holdDownSeconds = Objects.requireNonNullElse(holdDownSeconds, 60);
        rejectionHoldSeconds = Objects.requireNonNullElse(rejectionHoldSeconds, DEFAULT_REJECTION_HOLD_SECONDS);
        sendReports = Objects.requireNonNullElse(sendReports, true);
        checkSeconds("hold_down_seconds", holdDownSeconds);
        checkSeconds("rejection_hold_seconds", rejectionHoldSeconds);
        if (webhookUrl != null) {
            HttpUrls.parse("webhook_url", webhookUrl);
        }
    }

    private static void checkSeconds(String name, int seconds) {
        if (seconds < 0 || seconds > MAX_SECONDS) {
            throw new BadInputException(name + " " + seconds + " is not between 0 and " + MAX_SECONDS);
        }
    }
}
