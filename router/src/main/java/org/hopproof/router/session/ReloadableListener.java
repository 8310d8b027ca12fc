package org.hopproof.router.session;

import java.io.IOException;

/** The listener of one table of the node's configuration. Its methods must not be called on an event loop. */
public interface ReloadableListener extends AutoCloseable {
    ListenerSettings getSettings();

    /** Returns whether {@code other} is this listener's table, with only such changes as {@link #applySettings} can make. */
    default boolean canApply(ListenerSettings other) {
        return getSettings().hasSameSessionSettings(other)
                && other.resolveAddresses().stream().anyMatch(getSettings().resolveAddresses()::contains);
    }

    /**
     * Takes the routers, passwords and limit of {@code newSettings}, and closes the sockets that they lack. {@link
     * #bindAddresses} must follow, once other listeners have given up theirs.
     */
    void applySettings(ListenerSettings newSettings) throws IOException;

    void bindAddresses() throws IOException;

    /** Closes the sockets and every session. */
    @Override
    void close();
}
