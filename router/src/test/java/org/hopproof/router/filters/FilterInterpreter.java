package org.hopproof.router.filters;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads the AS path lists of a generated filter, and matches them as the router's manual defines its expressions. */
final class FilterInterpreter {
    private static final Pattern LIST_NAME = Pattern.compile("(?i)hopproof-(?:next-)?(upstream|downstream|kept)");

    private final Map<String, List<Pattern>> patternsByList = new HashMap<>();

    /** @param matchesWholeAsns for EOS, which of its two modes applies */
    FilterInterpreter(FilterFormat format, String configuration, boolean matchesWholeAsns) {
        Pattern expressionSyntax = Pattern.compile(
                switch (format) {
                    case FRR -> "as-path access-list HOPPROOF-[A-Z]+ seq \\d+ permit (.*)";
                    case BIRD -> "\\[= (.*) =]";
                    case JUNOS -> "as-path a\\d+ \"([^!].*)\";";
                    case IOSXR -> "ios-regex '(.*)'";
                    case EOS -> "as-path access-list \\S+ permit (\\S+) any";
                    case OPENBGPD -> throw new IllegalArgumentException("OpenBGPD has no AS path expressions");
                    case SROS -> "expression \"(.*)\"";
                });
        String list = "";
        for (String line : configuration.lines().toList()) {
            Matcher name = LIST_NAME.matcher(line);
            if (name.find()) {
                list = name.group(1).toLowerCase(Locale.ROOT);
            } else if (line.startsWith("function ")) {
                list = line.contains("upstream") ? "upstream" : "downstream";
            }
            Matcher expression = expressionSyntax.matcher(line);
            if (expression.find()) {
                patternsByList
                        .computeIfAbsent(list, key -> new ArrayList<>())
                        .add(Pattern.compile(translate(format, expression.group(1), matchesWholeAsns)));
            }
        }
    }

    private static String translate(FilterFormat format, String expression, boolean matchesWholeAsns) {
        return switch (format) {
            case BIRD -> translateTerms(expression.replace("*", ".*"));
            case JUNOS, SROS -> translateTerms(expression);
            case EOS ->
                matchesWholeAsns
                        ? translateTerms(("^" + expression)
                                        .replace("^_", ".*_")
                                        .replace("^", "")
                                        .replace('_', ' ') + ".*")
                        : translateCharacters(expression);
            default -> translateCharacters(expression);
        };
    }

    /** The terms are whole ASNs or wildcards, and cover the whole path. */
    private static String translateTerms(String expression) {
        List<String> terms = List.of(expression.split(" ", -1));
        assertThat(terms).allMatch(term -> term.matches("\\d+|\\.\\*"));
        return terms.stream()
                .map(term -> term.equals(".*") ? "(?:\\d+(?: |$))*" : term + "(?: |$)")
                .collect(Collectors.joining());
    }

    private static String translateCharacters(String expression) {
        return ".*(?:" + expression.replace("_", "(?:^|[,{}() ]|$)") + ").*";
    }

    /** {@code path} starts with the neighbor. */
    boolean matchesPath(String list, int[] path) {
        return matchesText(
                list, Arrays.stream(path).mapToObj(Integer::toUnsignedString).collect(Collectors.joining(" ")));
    }

    boolean matchesText(String list, String text) {
        return patternsByList.getOrDefault(list, List.of()).stream()
                .anyMatch(pattern -> pattern.matcher(text).matches());
    }
}
