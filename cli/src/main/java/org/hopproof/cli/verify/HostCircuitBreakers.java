package org.hopproof.cli.verify;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.net.Address;
import org.jspecify.annotations.Nullable;

/**
 * A circuit breaker for each host. Every request to a paused host takes the client's whole timeout, so after a long silence
 * requests are refused at once while one probe waits for the host. Thread-safe.
 */
final class HostCircuitBreakers {
    static final int MAX_SILENCE_SECONDS = 25;

    /** A failure that is quicker, such as a refused connection, does not slow a file down. */
    private static final long MIN_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final class Silence {
        final long startNanos;
        CompletableFuture<?> probe = CompletableFuture.completedFuture(null);

        Silence(long startNanos) {
            this.startNanos = startNanos;
        }
    }

    private final Function<ClientProfile, CompletableFuture<?>> probeSender;
    private final Map<Address, Silence> silences = new HashMap<>();

    /** @param probeSender returns a future that completes when the host responds or the client's timeout expires */
    HostCircuitBreakers(Function<ClientProfile, CompletableFuture<?>> probeSender) {
        this.probeSender = probeSender;
    }

    synchronized void recordResult(ClientProfile profile, Result result, long sentNanos, long nowNanos) {
        if (result.verdict != Verdict.REFUSED) {
            silences.remove(profile.streamAddress());
        } else if ((result.reason == Reason.TIMEOUT || result.reason == Reason.UNREACHABLE)
                && nowNanos - sentNanos >= MIN_WAIT_NANOS) {
            Silence silence = silences.computeIfAbsent(profile.streamAddress(), unused -> new Silence(sentNanos));
            if (nowNanos - silence.startNanos >= TimeUnit.SECONDS.toNanos(MAX_SILENCE_SECONDS)
                    && silence.probe.isDone()) {
                silence.probe = probeSender.apply(profile);
            }
        }
    }

    /** Returns null if a request should be sent to the host of {@code profile}. */
    synchronized @Nullable Result findRefusal(ClientProfile profile) {
        Silence silence = silences.get(profile.streamAddress());
        return silence == null || silence.probe.isDone()
                ? null
                : Result.refuse(
                        Reason.UNREACHABLE,
                        "the node at " + profile.streamAddress() + " has been silent for over " + MAX_SILENCE_SECONDS
                                + " s");
    }
}
