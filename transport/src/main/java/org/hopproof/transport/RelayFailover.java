package org.hopproof.transport;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.RelayRecord;
import org.hopproof.relay.link.Timing;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link RelaySelector} on the links of the first event loop, to which it is confined. The links follow its choice
 * at once, because a relay serves any host, and the log may be unreachable too. The {@link RoutePublisher} follows later.
 */
final class RelayFailover {
    private static final Logger LOGGER = LoggerFactory.getLogger(RelayFailover.class);

    @FunctionalInterface
    private interface Measurement {
        List<Integer> listNearest() throws InterruptedException;
    }

    private final EndpointLoop loop;
    private final PeerTable peers;
    private final Runnable linkRefresher;
    private @Nullable RelaySelector selector;
    private int[] publishedRelays = new int[0];
    private volatile int @Nullable [] confirmedRelays;
    private int lastTickMillis;

    RelayFailover(EndpointLoop loop, PeerTable peers, Runnable linkRefresher) {
        this.loop = loop;
        this.peers = peers;
        this.linkRefresher = linkRefresher;
    }

    /** Returns the relays that the host's route should name, or null if the host uses no shared relay. Thread-safe. */
    int @Nullable [] getConfirmedRelays() {
        return confirmedRelays;
    }

    void runTick(int nowMillis) {
        // A pause of this host is no silence of its relays.
        int elapsedMillis = Math.max(0, Math.min(nowMillis - lastTickMillis, Timing.TICK_MILLIS));
        lastTickMillis = nowMillis;
        Directory directory = peers.getDirectory();
        followRoute(directory);
        RelaySelector current = selector;
        if (current == null) {
            return;
        }
        current.advanceTime(elapsedMillis, loop.links::wasHeard, loop.links::hasRefused);
        confirmedRelays = current.getConfirmedRelays();
        List<Integer> candidates =
                current.startSearch(() -> RelayChooser.listShared(directory).keySet());
        if (!candidates.isEmpty()) {
            Map<Integer, RelayRecord> records = new HashMap<>(RelayChooser.listShared(directory));
            records.keySet().retainAll(candidates);
            measureRelays(
                    () -> RelayChooser.listReachable(records, loop.transport), nearest -> endSearch(current, nearest));
        } else if (current.startSurvey(this::isDistant)) {
            int[] relays = current.getRelays();
            measureRelays(
                    () -> RelayChooser.rankRelays(RelayChooser.listShared(directory), relays, loop.transport),
                    current::endSurvey);
        }
    }

    private boolean isDistant(int relayIndex) {
        RelayLinks.RelayLink link = loop.links.findLinkTo(relayIndex);
        return link != null && link.getRoundTripMillis() > Timing.NEAR_MILLIS;
    }

    /** Starts over from a route that the publisher has changed by itself, as after the removal of a relay. */
    private void followRoute(Directory directory) {
        HostRoute route = peers.findOwnRoute(directory);
        int[] relays = route == null ? new int[0] : route.relayIndexes();
        if (Arrays.equals(relays, publishedRelays)) {
            return;
        }
        publishedRelays = relays;
        if (!Arrays.equals(relays, confirmedRelays)) {
            RelayRecord first = relays.length == 0 ? null : directory.findRelay(relays[0]);
            // A relay refuses a new host until its own next sync, and in a general start its handshakes take as long.
            long marginMillis = 2 * LogMirror.getIntervalMillis(directory.getHostCount());
            selector = first != null && first.isShared() ? new RelaySelector(relays, marginMillis) : null;
            confirmedRelays = null;
            peers.substituteRelays = null;
        }
    }

    /** Runs {@code measurement} in the background, and {@code handler} on the event loop, also after a failure. */
    private void measureRelays(Measurement measurement, Consumer<List<Integer>> handler) {
        loop.transport.executeInBackground(() -> {
            List<Integer> nearest = List.of();
            try {
                nearest = measurement.listNearest();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            } finally {
                List<Integer> result = nearest;
                loop.execute(() -> handler.accept(result));
            }
        });
    }

    private void endSearch(RelaySelector searching, List<Integer> nearest) {
        int[] previous = searching.getRelays();
        searching.endSearch(nearest);
        if (searching.equals(selector) && !Arrays.equals(previous, searching.getRelays())) {
            Directory directory = peers.getDirectory();
            LOGGER.warn(
                    "changing from the relays {} to {}",
                    RelayChooser.listAddresses(directory, previous),
                    RelayChooser.listAddresses(directory, searching.getRelays()));
            peers.substituteRelays = searching.getRelays();
            linkRefresher.run();
        }
    }
}
