package org.hopproof.cli.routers;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.hopproof.lab.cluster.Polling;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs each kind of {@link BorderNetwork} twice through the same seeded announcements, withdrawals and session resets:
 * with hopproof, and without it and with the leaks never announced. After each step the kernels' routes and the routes
 * that the neighbors received must be equal: all with a healthy node, and with a failed one those of each prefix without
 * a leak. {@code -Dhopproof.seed=N} selects another seed.
 */
class DifferentialTest {
    private static final long SEED = Long.getLong("hopproof.seed", 1);
    private static final int PREFIX_COUNT = 80;
    private static final int CHANGES_PER_STEP = 150;

    /** Further prefixes with one neighbor AS for each local preference, so that every route can have a MED. */
    private static final int TIE_FREE_PREFIX_COUNT = 20;

    /** The lab command before each step. */
    private static final List<String> FAULTS = List.of("", "", "pause", "", "resume", "kill", "restart", "", "");

    private final Random random = new Random(SEED);
    private final Random tieFreeRandom = new Random(~SEED);
    private final List<AutoCloseable> resources = new ArrayList<>();
    private final Map<RouterKind, BorderNetwork> networks = new LinkedHashMap<>();
    private final Map<RouterKind, BorderNetwork> references = new HashMap<>();

    /** By router, neighbor and prefix. */
    private final Map<String, Announcement> announcements = new LinkedHashMap<>();

    private final Set<Announcement> leaks = new HashSet<>();

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        resources.add(resource);
        return resource;
    }

    @Test
    void routesAsIfTheLeaksWereNeverAnnounced(@TempDir Path directory) throws Exception {
        RouterLab lab = addResource(new RouterLab(directory, "--hosts 2"));
        String hostName = lab.findHostNames(64510).get(0);
        for (RouterKind kind : RouterKind.values()) {
            networks.put(kind, addResource(new BorderNetwork(directory, kind, lab, false)));
            references.put(kind, addResource(new BorderNetwork(directory, kind, lab, true)));
        }
        boolean isHealthy = true;
        for (int step = 0; step < FAULTS.size(); step++) {
            String fault = FAULTS.get(step);
            if (!fault.isEmpty()) {
                lab.runHopproof("lab " + fault + " " + hostName);
                isHealthy = fault.equals("resume") || fault.equals("restart");
            }
            for (int change = 0; change < CHANGES_PER_STEP; change++) {
                changeRoute(random, random.nextInt(PREFIX_COUNT));
                if (change % 3 == 0) {
                    changeRoute(tieFreeRandom, PREFIX_COUNT + tieFreeRandom.nextInt(TIE_FREE_PREFIX_COUNT));
                }
            }
            List<Announcement> markers = createMarkers(step);
            applyChanges(markers, step > 0);
            Set<String> leakedPrefixes = announcements.values().stream()
                    .filter(leaks::contains)
                    .map(Announcement::prefix)
                    .collect(Collectors.toSet());
            assertThat(leakedPrefixes).hasSizeBetween(PREFIX_COUNT / 8, PREFIX_COUNT - PREFIX_COUNT / 8);
            for (RouterKind kind : RouterKind.values()) {
                waitForEqualStates(kind, markers, isHealthy ? Set.of() : leakedPrefixes, "step " + step);
                if (fault.equals("kill")) {
                    assertThat(networks.get(kind).readState())
                            .as("the leaks without a node")
                            .isNotEqualTo(references.get(kind).readState());
                }
            }
        }
    }

    private void changeRoute(Random random, int number) {
        boolean isTieFree = number >= PREFIX_COUNT;
        String prefix = number % 2 == 0 ? "10.0." + number + ".0/24" : "2001:db8:%x::/48".formatted(0x100 + number);
        int routerIndex = random.nextInt(2);
        int neighborCount = isTieFree ? Neighbor.LINK_LOCAL_PEER.ordinal() : Neighbor.values().length;
        Neighbor neighbor = Neighbor.values()[random.nextInt(neighborCount)];
        String key = routerIndex + " " + neighbor + " " + prefix;
        if (random.nextInt(5) < 2) {
            announcements.remove(key);
            return;
        }
        boolean isLeak = random.nextInt(5) == 0;
        String prepends = random.nextInt(3) == 0 ? " " + neighbor.asn : "";
        String statements = random.nextInt(12) == 0 ? Announcement.NO_ADVERTISE : "";
        // Where routes of several ASes tie, MED makes a router's choice depend on their order, even without hopproof.
        boolean hasDiscriminator = random.nextInt(3) == 0 && (isTieFree || neighbor == Neighbor.PROVIDER);
        Announcement announcement = new Announcement(
                routerIndex,
                neighbor,
                prefix,
                neighbor.asn + prepends + (isLeak ? getLeakedPath(neighbor) : " 64520"),
                statements + (hasDiscriminator ? "bgp_med = 10;" : ""));
        announcements.put(key, announcement);
        if (isLeak) {
            leaks.add(announcement);
        }
    }

    private static String getLeakedPath(Neighbor neighbor) {
        return switch (neighbor) {
            case CUSTOMER, LINK_LOCAL_CUSTOMER -> " 64501 64500";
            case PEER, LINK_LOCAL_PEER -> " 64503 64500";
            case PROVIDER -> " 64504 64501 64500";
        };
    }

    /** Returns new routes from every session, which show that a network has taken the step. */
    private static List<Announcement> createMarkers(int step) {
        List<Announcement> markers = new ArrayList<>();
        for (int routerIndex = 0; routerIndex < 2; routerIndex++) {
            for (Neighbor neighbor : Neighbor.values()) {
                int number = 1 + markers.size();
                for (String prefix : List.of("10.%d.%d.0/24", "2001:db8:f%x:%x::/64")) {
                    markers.add(new Announcement(
                            routerIndex, neighbor, prefix.formatted(step + 1, number), neighbor.asn + " 64520"));
                }
            }
        }
        return markers;
    }

    private void applyChanges(List<Announcement> markers, boolean resetsSession) throws IOException {
        List<Announcement> all = new ArrayList<>(announcements.values());
        all.addAll(markers);
        int routerIndex = random.nextInt(2);
        Neighbor neighbor = Neighbor.values()[random.nextInt(Neighbor.values().length)];
        for (RouterKind kind : RouterKind.values()) {
            for (BorderNetwork network : List.of(networks.get(kind), references.get(kind))) {
                if (resetsSession) {
                    network.neighbors.controlSession("restart", routerIndex, neighbor);
                }
                boolean isReference = network == references.get(kind);
                network.neighbors.setAnnouncements(all.stream()
                        .filter(route -> !isReference || !leaks.contains(route))
                        .toList());
            }
        }
    }

    /** Returns once both networks have every marker and have been equal and unchanged over two reads. */
    private void waitForEqualStates(
            RouterKind kind, List<Announcement> markers, Set<String> ignoredPrefixes, String step) throws IOException {
        List<Map<String, String>> states = new ArrayList<>(List.of(Map.of(), Map.of()));
        try {
            Polling.waitUntil("equal routes", Namespace.TIMEOUT, () -> {
                Map<String, String> previous = states.get(0);
                states.set(0, networks.get(kind).readState());
                states.set(1, references.get(kind).readState());
                states.forEach(state -> state.keySet().removeIf(key -> ignoredPrefixes.contains(key.split(" ", 2)[0])));
                return states.get(0).equals(states.get(1))
                        && states.get(0).equals(previous)
                        && markers.stream()
                                .allMatch(marker -> previous.containsKey(marker.prefix() + " at 0")
                                        && previous.containsKey(marker.prefix() + " at 1"));
            });
        } catch (IOException timeout) {
            Set<Map.Entry<String, String>> actual = new HashSet<>(states.get(0).entrySet());
            Set<Map.Entry<String, String>> expected =
                    new HashSet<>(states.get(1).entrySet());
            actual.removeAll(states.get(1).entrySet());
            expected.removeAll(states.get(0).entrySet());
            assertThat(actual).as("%s, seed %d, %s", kind, SEED, step).isEqualTo(expected);
            throw timeout;
        }
    }
}
