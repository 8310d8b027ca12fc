package org.hopproof.router.facts;

import org.jspecify.annotations.Nullable;

/** The current filters of one network. Thread-safe. */
public interface FilterSource {
    /** Returns the filter for the mode of the router at {@code address}, or for the network's mode if that is null. */
    RouteFilter getFilter(@Nullable String address);

    /** {@code listener} runs after each change of a filter or a mode, and must not block. */
    void addListener(Runnable listener);

    void removeListener(Runnable listener);
}
