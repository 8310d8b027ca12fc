package org.hopproof.promises.check;

import java.util.List;
import org.hopproof.promises.history.Event.Exchange;
import org.hopproof.promises.history.Event.Host;
import org.hopproof.promises.history.Event.Result;
import org.hopproof.promises.history.Topology;

/** A successful {@code rotate keys} or {@code rotate credential router}, timed by the clock of its host's machine. */
public record Rotation(Host host, long sentMs, long receivedMs, boolean rotatesKeys) implements Exchange {
    /** The new epoch follows the keys after 10 s, and P4 applies to it. */
    private static final long KEY_TRANSITION_MS = 10_000 + PolicyHistory.FRESHNESS_MS;

    public static List<Rotation> parseRotations(List<String> lines) {
        return IntervalLine.parseLines(
                        lines, "(credential|keys)\\s+(\\d{1,9})\\s+(\\d{1,3})", "credential|keys ASN MACHINE")
                .stream()
                .map(line -> new Rotation(
                        new Host(
                                Integer.parseInt(line.fields().get(1)),
                                Integer.parseInt(line.fields().get(2))),
                        line.startMs(),
                        line.endMs(),
                        line.fields().get(0).equals("keys")))
                .toList();
    }

    /** Whether the result lacks the proof of a peering whose keys this rotation was replacing. */
    boolean allowsUnknown(Result result) {
        return rotatesKeys
                && result.reason().equals("peering_unconfirmed")
                && hasOwnPeering(result.path())
                && result.receivedMs() >= sentMs
                && result.sentMs() <= receivedMs + KEY_TRANSITION_MS;
    }

    private boolean hasOwnPeering(List<Integer> path) {
        int index = path.indexOf(host.asn());
        return index >= 0
                && path.subList(Math.max(0, index - 1), Math.min(path.size(), index + 2)).stream()
                        .anyMatch(Topology.getNetwork(host.asn()).peers()::contains);
    }
}
