package org.hopproof.router.filters;

import java.util.function.Function;
import org.hopproof.router.facts.RouteFilter;

/** The router languages of a generated filter. Loading one replaces the last, and holds nothing but numbers and prefixes. */
@SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
public enum FilterFormat {
    FRR(FrrFilter::format),
    BIRD(BirdFilter::format),
    JUNOS(JunosFilter::format),
    IOSXR(IosXrFilter::format),
    EOS(EosFilter::format),
    SROS(SrosFilter::format);

    private final Function<PathPatterns, String> formatter;

    FilterFormat(Function<PathPatterns, String> formatter) {
        this.formatter = formatter;
    }

    public String formatFilter(RouteFilter filter) {
        return formatter.apply(PathPatterns.create(filter));
    }
}
