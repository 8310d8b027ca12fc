package org.hopproof.router.bgp;

import static org.hopproof.router.session.PrefixIndex.ABSENT;

import io.netty.util.NetUtil;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.router.bgp.Alternatives.Alternative;
import org.hopproof.router.enforcement.PrefixKey;
import org.hopproof.router.enforcement.RejectedRoute.Action;
import org.hopproof.router.session.RouterConnection;

/**
 * Decides for a prefix with a rejected route whether the rejection takes effect, and which {@link Alternatives} go with it.
 * A rejection that would leave the prefix without a route is subject to the {@link UnroutedPrefixLimit}, and may first wait
 * for another router's route. Runs on the connection's event loop only.
 */
final class PrefixEnforcer {
    final UnroutedPrefixLimit limit;
    final DeferredPrefixes deferredPrefixes;

    /** The routes of the prefix that {@link #loadSiblings} was last called for. */
    final IntArrayList siblings = new IntArrayList();

    /** Has one route of each prefix that has only rejected ones. */
    private final BitSet unroutedIndices = new BitSet(0);

    /** The routes that are rejected, but stay in use because their source is over the {@link #limit}. */
    private final BitSet releasedIndices = new BitSet(0);

    /** The alternatives and the rejections of the prefix that is being sent. */
    private final IntOpenHashSet selectedIndices = new IntOpenHashSet(4);

    private final CandidateRoutes routes;
    private final RouterConnection connection;
    private final ReturnedRouteWriter writer;
    private final FibSuppressionDetector fibSuppression;
    private final ForeignRejections foreignRejections;
    private final Update prefix;

    /** {@code changeListener} gets each prefix that must be decided again, and {@code timeoutListener} deferred routes. */
    PrefixEnforcer(
            CandidateRoutes routes,
            RouterConnection connection,
            ReturnedRouteWriter writer,
            Consumer<PrefixKey> changeListener,
            Consumer<IntArrayList> timeoutListener) {
        this.routes = routes;
        this.connection = connection;
        this.writer = writer;
        fibSuppression = writer.fibSuppression;
        prefix = writer.prefix;
        limit = new UnroutedPrefixLimit(
                routes.router.getRules().getMaxUnroutedPrefixes(),
                changeListener,
                this::logRelease,
                connection::addMemoryUsage);
        foreignRejections = new ForeignRejections(routes);
        deferredPrefixes = new DeferredPrefixes(connection.getContext().getEventLoop(), timeoutListener);
    }

    /** Forgets all decisions. */
    void clear() {
        unroutedIndices.clear();
        releasedIndices.clear();
        deferredPrefixes.clear();
        fibSuppression.clearRoutes();
        limit.clear();
    }

    /** Returns whether the route stands for a prefix that has only rejected ones. */
    boolean isMarkedUnrouted(int index) {
        return unroutedIndices.get(index);
    }

    IntStream listMarkedUnrouted() {
        return unroutedIndices.stream();
    }

    /** Returns what is done with a route that has a rejecting verdict. */
    Action findAction(int index) {
        if (!routes.isRejected(index)) {
            return Action.EXEMPT;
        }
        if (releasedIndices.get(index)) {
            return Action.OVER_LIMIT;
        }
        Update route = new Update();
        routes.prefixes.readPrefix(index, route);
        return mayReject(route) && !(fibSuppression.isDetected() && hasOnlyRejectedRoutes(index))
                ? Action.REJECTED
                : Action.WOULD_REJECT;
    }

    private boolean mayReject(Update route) {
        return !routes.router.isReportOnly() && !routes.inheritingAggregates.coversPrefix(route);
    }

    /** Returns whether its rejections leave the prefix of {@code index} without a route, and without a covering one. */
    boolean isUnrouted(int index) {
        Update route = new Update();
        routes.prefixes.readPrefix(index, route);
        return limit.isCounted(PrefixKey.create(route, route.prefixLength));
    }

    private boolean hasOnlyRejectedRoutes(int firstIndex) {
        int index = firstIndex;
        while (!unroutedIndices.get(index)) {
            index = routes.prefixes.getNextIndex(index);
            if (index == firstIndex) {
                return false;
            }
        }
        return true;
    }

    boolean hasRejectedSibling(int firstIndex) {
        return findRejectedSibling(firstIndex) != ABSENT;
    }

    /** Returns the lowest index of the prefix's rejected routes, or {@code ABSENT}. */
    private int findRejectedSibling(int firstIndex) {
        int rejectedIndex = ABSENT;
        int index = firstIndex;
        do {
            if (routes.isRejected(index) && Integer.compareUnsigned(index, rejectedIndex) < 0) {
                rejectedIndex = index;
            }
            index = routes.prefixes.getNextIndex(index);
        } while (index != firstIndex);
        return rejectedIndex;
    }

    private void logRelease(UnroutedPrefixLimit.Source source) {
        connection.logWarning("rejections would leave more than max_unrouted_prefixes = "
                + routes.router.getRules().getMaxUnroutedPrefixes() + " prefixes from " + Asn.format(source.neighbor())
                + " without a route; "
                + (source.leaker() == 0
                        ? "routes without a single leaker"
                        : "the leaks of " + Asn.format(source.leaker()))
                + " stay in use for those prefixes");
    }

    /** Follows a route of {@code changedPrefix} that has become usable for more specific prefixes, or has ceased to be. */
    void onUsabilityChange(int index, Update changedPrefix, boolean isUsable) {
        if (limit.mayHaveLongerPrefix(changedPrefix.ipVersion, changedPrefix.prefixLength)
                && !routes.hasUsableSibling(index)) {
            limit.handleCoverChange(PrefixKey.create(changedPrefix, changedPrefix.prefixLength), isUsable);
        }
    }

    /** Decides whether the rejections of the loaded prefix take effect, and sends the result. Returns false if it is deferred. */
    boolean sendPrefix(VerdictSender target) {
        boolean wasUnrouted = clearMarks();
        int rejectedIndex = findRejectedSibling(siblings.getInt(0));
        foreignRejections.loadPrefix(siblings);
        boolean isEnforced = rejectedIndex == ABSENT
                ? foreignRejections.overridesHold() && !routes.router.isReportOnly()
                : mayReject(prefix);
        List<Alternative> alternatives =
                target.isStrict || (rejectedIndex == ABSENT && !isEnforced) ? List.of() : findAlternatives(target);
        if (rejectedIndex != ABSENT && (target.isStrict ? !hasSibling(routes::isAccepted) : alternatives.isEmpty())) {
            if (isEnforced && !target.isStrict && (!wasUnrouted || startsRejection()) && deferPrefix(rejectedIndex)) {
                return false;
            }
            unroutedIndices.set(rejectedIndex);
            // Another source's rejection must still outrank its route, so the released routes become alternatives.
            if (countPrefix()) {
                isEnforced &= hasSibling(this::needsRejection);
                alternatives = isEnforced ? findAlternatives(target) : alternatives;
            }
            isEnforced &= !fibSuppression.isDetected();
        } else {
            limit.removePrefix(PrefixKey.create(prefix, prefix.prefixLength));
            isEnforced &= rejectedIndex != ABSENT || !alternatives.isEmpty();
        }
        boolean isRejectionSelected = isEnforced && alternatives.isEmpty();
        if (isRejectionSelected && target.mayBeFrr && (!wasUnrouted || !writer.isRejectionReturned(rejectedIndex))) {
            fibSuppression.addRoute(rejectedIndex);
        }
        if (target.isStrict) {
            for (int position = 0; position < siblings.size(); position++) {
                writer.sendVerdict(siblings.getInt(position), isEnforced, target);
            }
        } else {
            if (isEnforced) {
                sendSelectedRoutes(alternatives, target);
            }
            withdrawOtherRoutes(target);
        }
        for (int position = 0; position < siblings.size(); position++) {
            int index = siblings.getInt(position);
            deferredPrefixes.removeRoute(index);
            if (!isRejectionSelected || index != rejectedIndex) {
                fibSuppression.removeRoute(index);
            }
        }
        return true;
    }

    void loadSiblings(int firstIndex) {
        siblings.clear();
        int index = firstIndex;
        do {
            siblings.add(index);
            index = routes.prefixes.getNextIndex(index);
        } while (index != firstIndex);
    }

    /** Returns whether the loaded prefix had only rejected routes. */
    private boolean clearMarks() {
        boolean wasUnrouted = false;
        for (int position = 0; position < siblings.size(); position++) {
            int index = siblings.getInt(position);
            wasUnrouted |= unroutedIndices.get(index);
            unroutedIndices.clear(index);
            releasedIndices.clear(index);
        }
        return wasUnrouted;
    }

    private boolean hasSibling(IntPredicate filter) {
        for (int position = 0; position < siblings.size(); position++) {
            if (filter.test(siblings.getInt(position))) {
                return true;
            }
        }
        return false;
    }

    /** Gives the loaded prefix, which has only rejected routes, to the limit. Returns whether that releases any of them. */
    private boolean countPrefix() {
        PrefixKey key = PrefixKey.create(prefix, prefix.prefixLength);
        if (routes.hasCoveringRoute(prefix)) {
            limit.putPrefix(key, List.of());
            return false;
        }
        List<UnroutedPrefixLimit.Source> sources = new ArrayList<>(1);
        for (int position = 0; position < siblings.size(); position++) {
            int index = siblings.getInt(position);
            UnroutedPrefixLimit.Source source = routes.isRejected(index) ? routes.getSource(index) : null;
            if (source != null && !sources.contains(source)) {
                sources.add(source);
            }
        }
        limit.putPrefix(key, List.copyOf(sources));
        boolean hasReleasedRoute = false;
        for (int position = 0; position < siblings.size(); position++) {
            if (isSourceReleased(siblings.getInt(position))) {
                releasedIndices.set(siblings.getInt(position));
                hasReleasedRoute = true;
            }
        }
        return hasReleasedRoute;
    }

    private boolean isSourceReleased(int index) {
        return limit.isExceeded() && routes.isRejected(index) && limit.isReleased(routes.getSource(index));
    }

    private boolean needsRejection(int index) {
        return routes.isRejected(index) && !releasedIndices.get(index);
    }

    /** Returns whether the loaded prefix, which has kept its routes although all are rejected, now loses them. */
    private boolean startsRejection() {
        return !fibSuppression.isDetected()
                && !hasSibling(index -> writer.isRejectionReturned(index) || isSourceReleased(index));
    }

    /**
     * Returns whether the loaded prefix stays as it is for now, because another router has a route that iBGP is about to
     * deliver. A copy outlasts its original only if it stands for that very route.
     */
    private boolean deferPrefix(int rejectedIndex) {
        return !hasSibling(index -> writer.getReturnedCode(index) == RouterCommunities.EXTERNAL_ALTERNATIVE)
                && routes.router.networkRouters.hasOtherRoute(routes, prefix, this::matchesInternalAlternatives)
                && deferredPrefixes.deferRoute(rejectedIndex);
    }

    private boolean matchesInternalAlternatives(int pathHash) {
        return !hasSibling(index -> writer.getReturnedCode(index) == RouterCommunities.INTERNAL_ALTERNATIVE
                && !writer.hasInternalAlternative(index, pathHash));
    }

    private List<Alternative> findAlternatives(VerdictSender target) {
        List<Alternative> alternatives = new ArrayList<>();
        for (int position = 0; position < siblings.size(); position++) {
            int index = siblings.getInt(position);
            if ((routes.isAccepted(index) || releasedIndices.get(index)) && !foreignRejections.rejectsRoute(index)) {
                Alternative alternative =
                        routes.encoder.createAlternative(index, routes.getAttributes(index), target.nextHops);
                if (alternative == null) {
                    writer.logUnreturnedRoute("iBGP cannot carry its next hop; give the "
                            + (routes.encoder.readOriginatorId(routes.getAttributes(index)) == 0
                                    ? "neighbor a next hop alias"
                                    : "iBGP session a next hop alias, with the community 7909:(1000 + alias)"));
                    continue;
                }
                alternatives.add(alternative);
                if (routes.encoder.hasOffLinkNextHop(routes.getAttributes(index))) {
                    connection.logWarning("a route for " + PrefixText.format(prefix) + " has the next hop "
                            + NetUtil.bytesToIpAddress(alternative.nextHop())
                            + ", which is outside HOPPROOF-LINKS-IPV6;"
                            + " unless FRR has a route to it, give the neighbor a next hop alias");
                }
            }
        }
        return Alternatives.selectRoutes(alternatives);
    }

    /** The alternatives go first, so that the router does not select a rejection in between. */
    private void sendSelectedRoutes(List<Alternative> alternatives, VerdictSender target) {
        int rank = 0;
        for (Alternative alternative : alternatives) {
            writer.sendAlternative(alternative, alternative.isReflected() ? 0 : ++rank, target);
            selectedIndices.add(alternative.index());
        }
        for (int position = 0; position < siblings.size(); position++) {
            int index = siblings.getInt(position);
            if (needsRejection(index)) {
                writer.sendRejection(index, target);
                selectedIndices.add(index);
            }
        }
    }

    /** The rejections go first, for the same reason. */
    private void withdrawOtherRoutes(VerdictSender target) {
        for (int position = 0; position < siblings.size(); position++) {
            int index = siblings.getInt(position);
            if (!selectedIndices.contains(index) && writer.isRejectionReturned(index)) {
                writer.sendWithdrawal(index, target);
            }
        }
        for (int position = 0; position < siblings.size(); position++) {
            int index = siblings.getInt(position);
            if (!selectedIndices.contains(index)) {
                writer.sendWithdrawal(index, target);
            }
        }
        selectedIndices.clear();
    }
}
