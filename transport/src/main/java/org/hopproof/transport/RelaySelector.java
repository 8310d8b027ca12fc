package org.hopproof.transport;

import static org.hopproof.relay.link.Timing.AVOID_MILLIS;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hopproof.net.TimeoutMargin;
import org.hopproof.relay.link.Timing;

/*
 * The state follows from the silence of the relays in use:
 *
 *   cut off    all are silent for a second        search at once, and replace them all
 *   degraded   one is silent for AVOID_MILLIS     replace that one. A restart of a relay is shorter, and moves no host
 *   displaced  all reply, and one is a substitute return to a preferred relay that accepts connections, one at a time
 *   settled    all reply, and are preferred       nothing
 *
 * The preferred relays are at first those of the host's route, which may be the substitutes of an earlier run. So while a relay
 * in use is distant, surveys measure all relays, and the nearest become the preferred ones.
 *
 * A relay that is busy is silent too, so silence counts only beyond a TimeoutMargin, unless the relay refuses connections.
 *
 * Without the return, the first relay that starts after a general outage would keep all hosts. The interval between searches
 * doubles, so a relay that is slow to complete its handshakes gets more time with each attempt.
 */
/** Decides which shared relays a host uses. It reads no clock and opens no socket. Not thread-safe. */
final class RelaySelector {
    private static final int SILENCE_MILLIS = Timing.REPLY_TIMEOUT_MILLIS;
    private static final int MAX_SEARCH_INTERVAL_MILLIS = 20 * AVOID_MILLIS;

    private List<Integer> preferredRelays;
    private final int[] relays;
    private final long[] silenceMillis;
    private final boolean[] isRefusing;
    private final TimeoutMargin margin;

    /** By relay, when it was last replaced for its silence. */
    private final Map<Integer, Long> failureMillis = new HashMap<>();

    private int[] confirmedRelays;
    private long nowMillis;
    private long nextSearchMillis;
    private int searchIntervalMillis = AVOID_MILLIS;
    private long nextSurveyMillis = AVOID_MILLIS;
    private int surveyIntervalMillis = AVOID_MILLIS;
    private boolean isCutOff;
    private boolean isSearching;

    RelaySelector(int[] initialRelays, long maxMarginMillis) {
        preferredRelays = IntStream.of(initialRelays).boxed().toList();
        relays = initialRelays.clone();
        confirmedRelays = initialRelays;
        silenceMillis = new long[relays.length];
        isRefusing = new boolean[relays.length];
        margin = new TimeoutMargin(0, maxMarginMillis);
    }

    /** Returns the relays to connect to. */
    int[] getRelays() {
        return relays.clone();
    }

    /** Returns the last {@link #getRelays} of which one has replied. Only these are worth a command in the log. */
    int[] getConfirmedRelays() {
        return confirmedRelays;
    }

    /**
     * {@code wasHeard} holds for the relays that have sent anything in the {@code elapsedMillis}, and {@code hasRefused} for those whose
     * machine has refused the last connection.
     */
    void advanceTime(int elapsedMillis, IntPredicate wasHeard, IntPredicate hasRefused) {
        nowMillis += elapsedMillis;
        for (int position = 0; position < relays.length; position++) {
            if (wasHeard.test(relays[position])) {
                margin.recordDelay(nowMillis, silenceMillis[position]);
                silenceMillis[position] = 0;
            } else {
                silenceMillis[position] += elapsedMillis;
            }
            isRefusing[position] = hasRefused.test(relays[position]);
        }
        if (IntStream.of(relays).anyMatch(wasHeard)) {
            confirmedRelays = Arrays.equals(confirmedRelays, relays) ? confirmedRelays : relays.clone();
            if (isCutOff || (countSilent(SILENCE_MILLIS) == 0 && isAllPreferred())) {
                isCutOff = false;
                restartSearches(AVOID_MILLIS, isAllPreferred() ? 0 : AVOID_MILLIS);
            }
        } else if (!isCutOff && countSilent(SILENCE_MILLIS) == relays.length) {
            isCutOff = true;
            restartSearches(SILENCE_MILLIS, 0);
        }
    }

    private void restartSearches(int intervalMillis, int delayMillis) {
        searchIntervalMillis = intervalMillis;
        nextSearchMillis = nowMillis + delayMillis;
    }

    private boolean isAllPreferred() {
        return IntStream.of(relays).allMatch(preferredRelays::contains);
    }

    private long countSilent(int millis) {
        return IntStream.range(0, relays.length)
                .filter(position -> isSilent(position, millis))
                .count();
    }

    private boolean isSilent(int position, int millis) {
        return silenceMillis[position] >= millis + (isRefusing[position] ? 0 : margin.getMillis(nowMillis));
    }

    private int getFailureMillis() {
        return isCutOff ? SILENCE_MILLIS : AVOID_MILLIS;
    }

    /** Returns those of {@code listedRelays} to measure now. If there are any, {@link #endSearch} must follow. */
    List<Integer> startSearch(Supplier<Collection<Integer>> listedRelays) {
        List<Integer> candidates = isSearchDue() ? listCandidates(listedRelays.get()) : List.of();
        if (!candidates.isEmpty()) {
            isSearching = true;
            int maxMillis = isCutOff ? AVOID_MILLIS : MAX_SEARCH_INTERVAL_MILLIS;
            restartSearches(Math.min(maxMillis, 2 * searchIntervalMillis), searchIntervalMillis);
        }
        return candidates;
    }

    /** Returns whether to measure all relays now. If so, {@link #endSurvey} must follow. */
    boolean startSurvey(IntPredicate isDistant) {
        if (isSearching || countSilent(SILENCE_MILLIS) > 0) {
            return false;
        }
        if (IntStream.of(relays).noneMatch(isDistant)) {
            surveyIntervalMillis = AVOID_MILLIS;
        } else if (nowMillis >= nextSurveyMillis) {
            isSearching = true;
            nextSurveyMillis = nowMillis + surveyIntervalMillis;
            surveyIntervalMillis = Math.min(MAX_SEARCH_INTERVAL_MILLIS, 2 * surveyIntervalMillis);
        }
        return isSearching;
    }

    /** {@code nearestRelays} are those that accepted a connection, the nearest first, and those in use before their equals. */
    void endSurvey(List<Integer> nearestRelays) {
        isSearching = false;
        List<Integer> nearest = nearestRelays.stream().limit(relays.length).toList();
        // A host that has the nearest relays keeps its memory of preferred ones that are down.
        if (nearest.size() == relays.length && !IntStream.of(relays).allMatch(nearest::contains)) {
            preferredRelays = nearest;
        }
    }

    private boolean isSearchDue() {
        return !isSearching
                && nowMillis >= nextSearchMillis
                && (countSilent(getFailureMillis()) > 0 || !isAllPreferred());
    }

    private List<Integer> listCandidates(Collection<Integer> listedRelays) {
        List<Integer> unused = listedRelays.stream()
                .filter(candidate -> IntStream.of(relays).noneMatch(relay -> relay == candidate))
                .toList();
        if (countSilent(getFailureMillis()) == 0) {
            return unused.stream()
                    .filter(candidate -> countSilent(SILENCE_MILLIS) == 0 && preferredRelays.contains(candidate))
                    .toList();
        }
        // A relay that hangs still accepts connections.
        failureMillis.values().removeIf(millis -> nowMillis - millis > AVOID_MILLIS);
        List<Integer> untried = unused.stream()
                .filter(candidate -> !failureMillis.containsKey(candidate))
                .toList();
        return untried.isEmpty() ? unused : untried;
    }

    /** {@code nearestRelays} are the candidates that accepted a connection, the nearest first. */
    void endSearch(List<Integer> nearestRelays) {
        isSearching = false;
        if (nearestRelays.isEmpty()) {
            failureMillis.clear();
        }
        boolean hasFailure = countSilent(getFailureMillis()) > 0;
        int nextIndex = 0;
        for (int position = 0; position < relays.length && nextIndex < nearestRelays.size(); position++) {
            int candidate = nearestRelays.get(nextIndex);
            boolean isReturn = nextIndex == 0
                    && countSilent(SILENCE_MILLIS) == 0
                    && preferredRelays.contains(candidate)
                    && !preferredRelays.contains(relays[position]);
            if (hasFailure ? isSilent(position, getFailureMillis()) : isReturn) {
                if (hasFailure) {
                    failureMillis.put(relays[position], nowMillis);
                }
                relays[position] = candidate;
                silenceMillis[position] = 0;
                isRefusing[position] = false;
                nextIndex++;
            }
        }
    }
}
