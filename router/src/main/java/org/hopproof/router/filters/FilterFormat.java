package org.hopproof.router.filters;

import java.util.List;
import org.hopproof.router.facts.LeakGroup;
import org.hopproof.router.facts.RouteFilter;

/** The router languages of a generated filter. Loading one replaces the last, and it holds nothing but numbers and prefixes. */
public enum FilterFormat {
    FRR,
    BIRD,
    JUNOS,
    IOSXR,
    EOS,
    SROS,
    OPENBGPD;

    /** Returns whether the format lists the leaks themselves, and so changes with each of them. */
    public boolean listsLeaks() {
        return this == OPENBGPD;
    }

    /** @param deniedLeaks the current leaks that {@code filter} denies; read only if {@link #listsLeaks} */
    public String formatFilter(RouteFilter filter, List<LeakGroup> deniedLeaks) {
        return switch (this) {
            case FRR -> FrrFilter.format(PathPatterns.create(filter));
            case BIRD -> BirdFilter.format(PathPatterns.create(filter));
            case JUNOS -> JunosFilter.format(PathPatterns.create(filter));
            case IOSXR -> IosXrFilter.format(PathPatterns.create(filter));
            case EOS -> EosFilter.format(PathPatterns.create(filter));
            case SROS -> SrosFilter.format(PathPatterns.create(filter));
            case OPENBGPD -> OpenBgpdFilter.format(deniedLeaks);
        };
    }

    /** Returns what a router that has the filter {@code loaded} must load to have {@code configuration}. */
    public String formatChange(String loaded, String configuration) {
        return this == FRR ? FrrFilter.removeUnchangedSections(loaded, configuration) : configuration;
    }

    /** Formats {@code filter} while no leak is listed. */
    public String formatFilter(RouteFilter filter) {
        return formatFilter(filter, List.of());
    }
}
