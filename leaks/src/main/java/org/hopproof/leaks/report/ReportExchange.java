package org.hopproof.leaks.report;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Relation;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.leaks.report.proto.LeakNotice;
import org.hopproof.leaks.report.proto.LeakNotice.Kind;
import org.hopproof.leaks.report.proto.LeakNotice.Route;
import org.hopproof.net.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the notices that a host's networks have received, and forwards accusations. It has no thread or I/O of its own.
 * Thread-safe, except that one thread calls {@link #forwardAccusations}.
 *
 * <p>A network holds one notice of each kind from each sender, so no member can displace another's. A notice ends unless
 * its sender repeats it.
 */
public final class ReportExchange {
    /** A sender repeats its notice this often while the leak lasts. */
    public static final Duration REPEAT_INTERVAL = Duration.ofSeconds(10);

    public static final int MAX_ROUTE_COUNT = 32;

    static final Duration LIFETIME = Duration.ofSeconds(60);
    static final int MAX_FORWARDS_PER_ROUND = 128;

    /** Twice the members of the largest federation, so only a host of many networks can reach it. */
    private static final int MAX_ENTRY_COUNT = 200_000;

    /** What the exchange needs of its host. */
    public interface Context {
        /** Returns whether the directory binds {@code asn} to the host. */
        boolean isHostedBy(int asn, int hostIndex);

        /** Returns how the policy of the local network {@code asn} lists {@code neighbor}; null if {@code asn} is not served here. */
        @Nullable
        Relation findRelation(int asn, int neighbor);

        /** Returns whether the local network {@code asn} has blocked {@code sender}. */
        boolean isBlocked(int asn, int sender);

        /** Sends it to each host of its recipient, if that is a member. */
        void sendNotice(LeakNotice notice);
    }

    private record Key(Kind kind, int sender) {}

    private record Entry(LeakNotice notice, long sinceMillis, long receivedNanos) {}

    private record Forward(int sender, int recipient) {}

    private final Context context;
    private final Clock clock;
    private final Random random;
    private final Map<Integer, Map<Key, Entry>> entriesByAsn = new ConcurrentHashMap<>();
    private final AtomicInteger entryCount = new AtomicInteger();
    private final Map<Forward, Long> forwardNanos = new HashMap<>();

    public ReportExchange(Context context, Clock clock, Random random) {
        this.context = context;
        this.clock = clock;
        this.random = random;
    }

    /** Ignores a notice that is malformed, or whose sender is blocked or not run by the source host. */
    public void receiveNotice(int sourceHostIndex, byte[] payload) {
        LeakNotice notice = parseNotice(payload);
        if (notice == null || !context.isHostedBy(notice.getSender(), sourceHostIndex) || !isRelevant(notice)) {
            return;
        }
        entriesByAsn
                .computeIfAbsent(notice.getRecipient(), asn -> new ConcurrentHashMap<>())
                .compute(new Key(notice.getKind(), notice.getSender()), (key, earlier) -> {
                    if (earlier == null && entryCount.get() >= MAX_ENTRY_COUNT) {
                        return null;
                    }
                    entryCount.addAndGet(earlier == null ? 1 : 0);
                    return new Entry(
                            notice,
                            earlier == null ? clock.getWallMillis() : earlier.sinceMillis,
                            clock.getMonotonicNanos());
                });
    }

    private boolean isRelevant(LeakNotice notice) {
        Relation relation = context.findRelation(notice.getRecipient(), notice.getSender());
        return relation != null
                && !(notice.getKind() == Kind.ACCUSED && relation == Relation.NONE)
                && !(notice.getKind() == Kind.CUSTOMER && relation == Relation.PROVIDER)
                && !context.isBlocked(notice.getRecipient(), notice.getSender());
    }

    /** Returns the notice with only its known fields, and its prefixes in canonical form. */
    private static @Nullable LeakNotice parseNotice(byte[] payload) {
        try {
            LeakNotice notice = LeakNotice.parseFrom(payload);
            int maxRouteCount = notice.getKind() == Kind.ACCUSED ? MAX_ROUTE_COUNT : 1;
            if (notice.getKind() == Kind.UNRECOGNIZED
                    || notice.getSender() == notice.getRecipient()
                    || notice.getRoutesCount() == 0
                    || notice.getRoutesCount() > maxRouteCount) {
                return null;
            }
            return createNotice(
                    notice.getKind(),
                    notice.getSender(),
                    notice.getRecipient(),
                    notice.getRoutesList().stream()
                            .map(route -> createRoute(
                                    normalizePrefix(route.getPrefix()), route.getOrigin(), route.getLearnedFrom()))
                            .toList());
        } catch (InvalidProtocolBufferException | BadInputException e) {
            return null;
        }
    }

    private static @Nullable String normalizePrefix(String text) {
        Update route = new Update();
        if (!text.isEmpty()) {
            PrefixText.parse(text, route);
        }
        return PrefixText.format(route);
    }

    public static Route createRoute(@Nullable String prefix, int origin, int learnedFrom) {
        return Route.newBuilder()
                .setPrefix(Objects.requireNonNullElse(prefix, ""))
                .setOrigin(origin)
                .setLearnedFrom(learnedFrom)
                .build();
    }

    private static LeakNotice createNotice(Kind kind, int sender, int recipient, List<Route> routes) {
        return LeakNotice.newBuilder()
                .setKind(kind)
                .setSender(sender)
                .setRecipient(recipient)
                .addAllRoutes(routes)
                .build();
    }

    /** Tells {@code accused}, which announces {@code routes} to {@code verifier}, that they are leaks. */
    public void sendAccusation(int verifier, int accused, List<Route> routes) {
        context.sendNotice(createNotice(Kind.ACCUSED, verifier, accused, routes));
    }

    /** Tells each of {@code customers} that its policy omits {@code provider}. */
    void sendOmissions(int provider, int[] customers) {
        for (int customer : customers) {
            context.sendNotice(createNotice(Kind.CUSTOMER, provider, customer, List.of(createRoute(null, 0, 0))));
        }
    }

    /** Also removes those that a block or a corrected policy has ended. */
    public void removeExpiredNotices() {
        long nowNanos = clock.getMonotonicNanos();
        entriesByAsn
                .values()
                .forEach(entries -> entries.forEach((key, entry) -> {
                    if ((nowNanos - entry.receivedNanos > LIFETIME.toNanos() || !isRelevant(entry.notice))
                            && entries.remove(key, entry)) {
                        entryCount.decrementAndGet();
                    }
                }));
    }

    /**
     * Passes fresh accusations on, at most once for each recipient in each {@link #REPEAT_INTERVAL}. Accusers take turns in a
     * random order, one route at a time, so none can use up a round or keep another's route from being sent.
     */
    public void forwardAccusations() {
        long nowNanos = clock.getMonotonicNanos();
        forwardNanos.values().removeIf(sentNanos -> nowNanos - sentNanos >= REPEAT_INTERVAL.toNanos());
        List<LeakNotice> accusations = entriesByAsn.values().stream()
                .flatMap(entries -> entries.values().stream())
                .filter(entry -> nowNanos - entry.receivedNanos < REPEAT_INTERVAL.toNanos())
                .map(Entry::notice)
                .filter(this::isForwarded)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(accusations, random);
        int maxSize = forwardNanos.size() + MAX_FORWARDS_PER_ROUND;
        int maxRouteCount =
                accusations.stream().mapToInt(LeakNotice::getRoutesCount).max().orElse(0);
        for (int position = 0; position < maxRouteCount; position++) {
            for (LeakNotice accusation : accusations) {
                if (position < accusation.getRoutesCount() && forwardNanos.size() < maxSize) {
                    Route route = accusation.getRoutes(position);
                    forwardRoute(Kind.NEIGHBOR, accusation.getRecipient(), route.getLearnedFrom(), route, nowNanos);
                    forwardRoute(Kind.ORIGIN, accusation.getRecipient(), route.getOrigin(), route, nowNanos);
                }
            }
        }
    }

    /** A network may announce any route to its customer, so a customer's accusation shows only a fault of that customer. */
    private boolean isForwarded(LeakNotice notice) {
        if (notice.getKind() != Kind.ACCUSED) {
            return false;
        }
        Relation relation = context.findRelation(notice.getRecipient(), notice.getSender());
        return relation == Relation.PROVIDER || relation == Relation.PEER;
    }

    private void forwardRoute(Kind kind, int sender, int recipient, Route route, long nowNanos) {
        if (recipient != 0 && forwardNanos.putIfAbsent(new Forward(sender, recipient), nowNanos) == null) {
            context.sendNotice(createNotice(kind, sender, recipient, List.of(createRoute(route.getPrefix(), 0, 0))));
        }
    }

    /** Returns the reports about {@code asn}, oldest first. */
    public List<LeakReport> listReports(int asn) {
        return entriesByAsn.getOrDefault(asn, Map.of()).values().stream()
                .sorted(Comparator.comparingLong(Entry::sinceMillis)
                        .thenComparing(entry -> Asn.toLong(entry.notice.getSender())))
                .map(ReportExchange::createReport)
                .toList();
    }

    private static LeakReport createReport(Entry entry) {
        LeakNotice notice = entry.notice;
        String prefix = notice.getRoutes(0).getPrefix();
        return new LeakReport(
                Labels.format(notice.getKind()),
                Asn.toLong(notice.getSender()),
                Asn.toLong(notice.getKind() == Kind.ACCUSED ? notice.getRecipient() : notice.getSender()),
                prefix.isEmpty() ? null : prefix,
                Instant.ofEpochMilli(entry.sinceMillis).toString());
    }

    /** Returns the networks that have a report. */
    public List<Integer> listReportedAsns() {
        return entriesByAsn.entrySet().stream()
                .filter(entry -> !entry.getValue().isEmpty())
                .map(Map.Entry::getKey)
                .toList();
    }

    public int getReportCount() {
        return entryCount.get();
    }

    /** Returns one sentence for each cause, with the remedy. It depends on the policy, so only the operator may read it. */
    public List<String> describeReports(int asn) {
        return ReportText.describeReports(
                listReports(asn),
                sender -> Objects.requireNonNullElse(context.findRelation(asn, sender), Relation.NONE));
    }
}
