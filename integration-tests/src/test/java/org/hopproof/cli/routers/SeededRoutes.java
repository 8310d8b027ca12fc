package org.hopproof.cli.routers;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The routes that the {@link Neighbor#SHIPPED} neighbors announce to one router, under seeded churn. All valid paths are
 * equally long, and longer than a leak, which a router would so prefer. {@code -Dhopproof.seed=N} selects another seed.
 */
final class SeededRoutes {
    private static final int PREFIX_COUNT = 60;
    private static final int CHANGES_PER_STEP = 150;
    private static final String VALID_PATH_END = " 64520 64520 64520 64520";

    private final Random random = new Random(Long.getLong("hopproof.seed", 1));

    /** By neighbor and prefix. */
    private final Map<String, Announcement> announcements = new HashMap<>();

    private final Set<Announcement> exemptLeaks = new HashSet<>();

    private static Announcement createLeak(Neighbor neighbor, String prefix) {
        String path = switch (neighbor) {
            case PEER -> "64501 64504 64500";
            case PROVIDER -> "64503 64504 64501 64500";
            default -> "64502 64501 64500";
        };
        return new Announcement(0, neighbor, prefix, path);
    }

    private void announceRoute(Announcement route) {
        announcements.put(route.neighbor() + " " + route.prefix(), route);
    }

    void changeRoutes() {
        for (int change = 0; change < CHANGES_PER_STEP; change++) {
            int number = random.nextInt(PREFIX_COUNT);
            String prefix = number % 2 == 0 ? "10.0." + number + ".0/24" : "2001:db8:%x::/48".formatted(0x100 + number);
            Neighbor neighbor = Neighbor.SHIPPED.get(random.nextInt(Neighbor.SHIPPED.size()));
            switch (random.nextInt(3)) {
                case 0 -> announcements.remove(neighbor + " " + prefix);
                case 1 -> announceRoute(createLeak(neighbor, prefix));
                default -> announceRoute(new Announcement(0, neighbor, prefix, neighbor.asn + VALID_PATH_END));
            }
        }
    }

    /** Adds a leak of the customer and one of the peer for {@code prefix}, and returns the command that exempts the first. */
    String addExemptLeak(String prefix) {
        exemptLeaks.add(createLeak(Neighbor.CUSTOMER, prefix));
        announceRoute(createLeak(Neighbor.CUSTOMER, prefix));
        announceRoute(createLeak(Neighbor.PEER, prefix));
        return "enforcement exempt --as 64510 --neighbor 64502 --comment test --prefix " + prefix;
    }

    Collection<Announcement> getAnnouncements() {
        return announcements.values();
    }

    long countDeniedLeaks() {
        return announcements.values().stream().filter(route -> !isUsable(route)).count();
    }

    /** Returns the leaks whose prefixes have no other kind of route. */
    long countUnroutedLeaks() {
        Set<String> routedPrefixes = listUsableRoutes().stream()
                .map(usable -> usable.get(0).prefix())
                .collect(Collectors.toSet());
        return announcements.values().stream()
                .filter(route -> !routedPrefixes.contains(route.prefix()))
                .count();
    }

    private boolean isUsable(Announcement route) {
        return route.path().endsWith(VALID_PATH_END) || exemptLeaks.contains(route);
    }

    /** Returns the valid and the exempt routes of each prefix that has any, in the order of their neighbors. */
    Collection<List<Announcement>> listUsableRoutes() {
        return announcements.values().stream()
                .filter(this::isUsable)
                .sorted(Comparator.comparing(Announcement::neighbor))
                .collect(Collectors.groupingBy(Announcement::prefix))
                .values();
    }
}
