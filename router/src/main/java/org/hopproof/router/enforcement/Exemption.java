package org.hopproof.router.enforcement;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.formats.text.JsonValues;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.prover.state.proto.ExemptionRule;
import org.jspecify.annotations.Nullable;

/**
 * Keeps in use the routes that meet all of its conditions, whatever their verdict. Immutable.
 *
 * @param id derived from the conditions, so an exemption replaces one with the same conditions
 * @param maxLength extends {@code prefix} to its more specific prefixes up to this length
 * @param expires an RFC 3339 time in UTC
 */
public record Exemption(
        String id,
        @Nullable String prefix,
        @Nullable Integer maxLength,
        @Nullable Long origin,
        @Nullable Long neighbor,
        @Nullable Long leaker,
        String comment,
        @Nullable String expires) {
    public static final int MAX_COMMENT_LENGTH = 500;

    /** RFC 3339, also with a space for the T, or with an offset that lacks the colon as {@code date +%z} prints it. */
    private static final DateTimeFormatter TIME_FORMAT = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .appendPattern("['T'][ ]")
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .appendPattern("[XXX][X]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    /** A count and a unit. A lone capital M is excluded, since it could mean months. */
    private static final Pattern DURATION_SYNTAX = Pattern.compile(
            "(\\d{1,9})\\s*(?!M$)((?i)s|secs?|seconds?|m|mins?|minutes?|h|hrs?|hours?|d|days?|w|weeks?)");

    private static final Map<Character, Duration> UNITS_BY_INITIAL = Map.of(
            's',
            Duration.ofSeconds(1),
            'm',
            Duration.ofMinutes(1),
            'h',
            Duration.ofHours(1),
            'd',
            Duration.ofDays(1),
            'w',
            Duration.ofDays(7));

    /** An exemption as an operator states it. */
    public record Request(
            @Nullable String prefix,
            @Nullable Integer maxLength,
            @Nullable JsonNode origin,
            @Nullable JsonNode neighbor,
            @Nullable JsonNode leaker,
            @Nullable String comment,
            @Nullable String expires) {}

    /** Throws {@link BadInputException} for the first unusable value. */
    public static Exemption create(Request request, long nowMillis) {
        String prefix = null;
        Integer maxLength = request.maxLength();
        if (request.prefix() != null) {
            Update route = new Update();
            PrefixText.parse(request.prefix().strip(), route);
            prefix = PrefixText.format(route);
            int addressLength = route.ipVersion == 4 ? 32 : 128;
            Update address = new Update();
            PrefixText.parse(request.prefix().replaceFirst("/.*", "/" + addressLength), address);
            if (address.prefixHigh != route.prefixHigh || address.prefixLow != route.prefixLow) {
                throw new BadInputException(
                        "prefix '" + JsonValues.abbreviate(request.prefix().strip())
                                + "' has address bits beyond its length; correct the length, or write " + prefix);
            }
            if (maxLength != null && (maxLength < route.prefixLength || maxLength > addressLength)) {
                throw new BadInputException("max_length " + maxLength + " is outside the range " + route.prefixLength
                        + " to " + addressLength);
            }
            maxLength = maxLength != null && maxLength == route.prefixLength ? null : maxLength;
        } else if (maxLength != null) {
            throw new BadInputException("max_length needs a prefix");
        }
        Long origin = readAsn("origin", request.origin());
        Long neighbor = readAsn("neighbor", request.neighbor());
        Long leaker = readAsn("leaker", request.leaker());
        if (prefix == null && origin == null && neighbor == null && leaker == null) {
            throw new BadInputException("an exemption needs a prefix, an origin, a neighbor or a leaker");
        }
        byte[] conditions = Arrays.toString(new Object[] {prefix, maxLength, origin, neighbor, leaker})
                .getBytes(UTF_8);
        return new Exemption(
                UUID.nameUUIDFromBytes(conditions).toString().replace("-", "").substring(0, 12),
                prefix,
                maxLength,
                origin,
                neighbor,
                leaker,
                readComment(request.comment()),
                readExpiry(request.expires(), nowMillis));
    }

    static Exemption fromRule(ExemptionRule rule) {
        return new Exemption(
                rule.getId(),
                rule.hasPrefix() ? rule.getPrefix() : null,
                rule.hasMaxLength() ? rule.getMaxLength() : null,
                rule.hasOrigin() ? Asn.toLong(rule.getOrigin()) : null,
                rule.hasNeighbor() ? Asn.toLong(rule.getNeighbor()) : null,
                rule.hasLeaker() ? Asn.toLong(rule.getLeaker()) : null,
                rule.getComment(),
                rule.hasExpires() ? rule.getExpires() : null);
    }

    /** Returns the form that a network's record holds. */
    public ExemptionRule toRule() {
        ExemptionRule.Builder rule = ExemptionRule.newBuilder().setId(id).setComment(comment);
        Optional.ofNullable(prefix).ifPresent(rule::setPrefix);
        Optional.ofNullable(maxLength).ifPresent(rule::setMaxLength);
        Optional.ofNullable(origin).map(Long::intValue).ifPresent(rule::setOrigin);
        Optional.ofNullable(neighbor).map(Long::intValue).ifPresent(rule::setNeighbor);
        Optional.ofNullable(leaker).map(Long::intValue).ifPresent(rule::setLeaker);
        Optional.ofNullable(expires).ifPresent(rule::setExpires);
        return rule.build();
    }

    private static @Nullable Long readAsn(String field, @Nullable JsonNode value) {
        if (value == null || value.isNull()) {
            return null;
        }
        int asn = JsonValues.readAsn(field, value);
        if (asn == 0) {
            throw new BadInputException(field + ": AS0 is reserved and names no network");
        }
        return Asn.toLong(asn);
    }

    private static String readComment(@Nullable String comment) {
        if (comment == null || comment.isBlank()) {
            throw new BadInputException("comment is missing; expected the reason for the exemption");
        }
        String line = comment.strip();
        if (line.length() > MAX_COMMENT_LENGTH || line.chars().anyMatch(Character::isISOControl)) {
            throw new BadInputException(
                    "comment must be one line of at most " + MAX_COMMENT_LENGTH + " characters without control codes");
        }
        return line;
    }

    private static @Nullable String readExpiry(@Nullable String text, long nowMillis) {
        if (text == null) {
            return null;
        }
        try {
            OffsetDateTime expiry = parseExpiry(text.strip(), nowMillis);
            if (!expiry.toInstant().isAfter(Instant.ofEpochMilli(nowMillis)) || expiry.getYear() > 9999) {
                throw new BadInputException("expires " + expiry + " is not between now and the year 9999");
            }
            return expiry.toInstant().toString();
        } catch (DateTimeParseException e) {
            throw new BadInputException(
                    "expires '" + JsonValues.abbreviate(text)
                            + "' is not a time such as 2030-01-31T12:00:00Z, or a duration such as 90m, 36h, 7d or 2w",
                    e);
        }
    }

    private static OffsetDateTime parseExpiry(String text, long nowMillis) {
        Matcher duration = DURATION_SYNTAX.matcher(text);
        if (!duration.matches()) {
            return OffsetDateTime.parse(text, TIME_FORMAT);
        }
        Duration unit = Objects.requireNonNull(
                UNITS_BY_INITIAL.get(Character.toLowerCase(duration.group(2).charAt(0))));
        return Instant.ofEpochMilli(nowMillis)
                .plus(unit.multipliedBy(Long.parseLong(duration.group(1))))
                .atOffset(ZoneOffset.UTC);
    }

    /** Returns {@link Long#MAX_VALUE} for an exemption without an expiry. */
    long computeExpiryMillis() {
        return expires == null ? Long.MAX_VALUE : Instant.parse(expires).toEpochMilli();
    }

    /** Returns the session's peer where the router states it, and otherwise the first AS. */
    public static int getNeighbor(Update route) {
        return route.neighborAsn != 0 || route.pathLength == 0 ? route.neighborAsn : route.path[0];
    }

    /** Returns 0 for a path with an AS_SET, which has no origin (RFC 6811). */
    static int getOrigin(Update route) {
        return route.hasAsSet || route.pathLength == 0 ? 0 : route.path[route.pathLength - 1];
    }

    boolean matchesAsns(Update route, int routeLeaker) {
        return (origin == null || origin.intValue() == getOrigin(route))
                && (neighbor == null || neighbor.intValue() == getNeighbor(route))
                && (leaker == null || leaker.intValue() == routeLeaker);
    }
}
