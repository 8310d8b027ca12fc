package org.hopproof.http.api;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.jspecify.annotations.Nullable;

/** The decoded path and parameters of a request target. Immutable. */
public final class Query {
    private final String path;
    private final Map<String, List<String>> parameters;

    Query(String uri) {
        try {
            QueryStringDecoder decoder = new QueryStringDecoder(uri);
            path = decoder.path();
            parameters = decoder.parameters();
        } catch (IllegalArgumentException e) {
            throw new BadInputException("the request target has an invalid percent escape", e);
        }
    }

    String getPath() {
        return path;
    }

    /** Rejects any other parameter, so that a misspelled {@code dry_run} cannot commit a change. */
    public void checkNames(String... knownNames) {
        List<String> known = List.of(knownNames);
        for (String name : parameters.keySet()) {
            if (!known.contains(name)) {
                throw new BadInputException("unknown query parameter '" + name + "'; expected one of " + known);
            }
        }
    }

    public @Nullable String findText(String name) {
        List<String> values = parameters.get(name);
        if (values != null && values.size() > 1) {
            throw new BadInputException("query parameter " + name + " appears " + values.size() + " times");
        }
        return values == null ? null : values.get(0);
    }

    /** Returns false for an absent parameter, and true for one without a value. */
    public boolean getFlag(String name) {
        String text = findText(name);
        if (text == null || text.equalsIgnoreCase("false") || text.equals("0")) {
            return false;
        }
        if (text.isEmpty() || text.equalsIgnoreCase("true") || text.equals("1")) {
            return true;
        }
        throw new BadInputException("query parameter " + name + ": '" + text + "' is not true or false");
    }

    /** Returns null for an absent parameter, and adds {@code name} to an error of {@code parser}. */
    <T> @Nullable T findValue(String name, Function<String, T> parser) {
        String text = findText(name);
        try {
            return text == null ? null : parser.apply(text);
        } catch (BadInputException e) {
            throw new BadInputException("query parameter " + name + ": " + e.getMessage(), e);
        }
    }

    /** Returns 0 for an absent parameter. */
    int getAsn(String name) {
        Integer asn = findValue(name, Asn::parse);
        if (asn != null && asn == 0) {
            throw new BadInputException("query parameter " + name + ": AS0 is reserved and names no network");
        }
        return asn == null ? 0 : asn;
    }

    /** Returns an integer from 0 to {@code maxValue}. */
    public int getCount(String name, int defaultValue, int maxValue) {
        String text = findText(name);
        if (text == null) {
            return defaultValue;
        }
        if (!text.matches("\\d{1,9}") || Integer.parseInt(text) > maxValue) {
            throw new BadInputException(
                    "query parameter " + name + ": '" + text + "' is not an integer from 0 to " + maxValue);
        }
        return Integer.parseInt(text);
    }
}
