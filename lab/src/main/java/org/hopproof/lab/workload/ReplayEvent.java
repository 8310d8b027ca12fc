package org.hopproof.lab.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.formats.input.TextLines;
import org.hopproof.formats.text.JsonValues;
import org.hopproof.formats.text.PolicyChange;

/** One line of an events file. {@code index} counts the events from 0, and times are already divided by the speed. */
sealed interface ReplayEvent {
    enum Type {
        POLICY_CHANGE,
        KILL,
        PAUSE,
        PARTITION
    }

    enum Target {
        HOST_OF_ASN,
        LOG_LEADER,
        LOG_FOLLOWER,
        RELAY
    }

    int index();

    long timeNanos();

    record Change(int index, long timeNanos, int asn, PolicyChange change) implements ReplayEvent {}

    /** {@code asn} is 0 unless the target is a host, and {@code relayIndex} unless it is a relay. */
    record Fault(int index, long timeNanos, Type type, Target target, int asn, int relayIndex, long durationNanos)
            implements ReplayEvent {}

    static List<ReplayEvent> readFile(Path file, double speed) throws IOException {
        List<ReplayEvent> events = new ArrayList<>();
        TextLines.parseJsonFile(file, object -> events.add(parseEvent(events.size(), object, speed)));
        return events;
    }

    private static ReplayEvent parseEvent(int index, ObjectNode object, double speed) {
        long timeNanos = readNanos(object, "time_ms", speed);
        Type type = Labels.parse(Type.class, "type", object.path("type").asText());
        if (type == Type.POLICY_CHANGE) {
            int asn = JsonValues.readAsn("asn", object.path("asn"));
            // Other fields are ignored as in an update, but a misspelled list is not.
            object.properties().removeIf(field -> !field.getKey().matches("(add|remove)_.*"));
            return new Change(index, timeNanos, asn, PolicyChange.read(object, asn));
        }
        Target target =
                Labels.parse(Target.class, "target", object.path("target").asText());
        int asn = target == Target.HOST_OF_ASN ? JsonValues.readAsn("asn", object.path("asn")) : 0;
        JsonNode relay = object.path("relay");
        if (target == Target.RELAY && !(relay.isInt() && relay.intValue() >= 0)) {
            throw new BadInputException(
                    relay.isMissingNode() ? "relay is missing" : "relay " + relay + " is not an index from 0");
        }
        return new Fault(
                index,
                timeNanos,
                type,
                target,
                asn,
                target == Target.RELAY ? relay.intValue() : 0,
                readNanos(object, "duration_ms", speed));
    }

    private static long readNanos(JsonNode object, String field, double speed) {
        JsonNode value = object.path(field);
        if (value.isMissingNode()) {
            throw new BadInputException(field + " is missing");
        }
        if (!value.isNumber() || value.doubleValue() < 0 || value.doubleValue() > 1e9) {
            throw new BadInputException(field + " " + value + " is not a number from 0 to 1000000000");
        }
        return RecordedWorkload.scaleTime(value.doubleValue(), speed);
    }
}
