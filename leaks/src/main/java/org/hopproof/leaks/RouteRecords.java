package org.hopproof.leaks;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * {@link LeakedRoute}s by index, in pages of primitive words. A full table of them as objects would pause the whole
 * host while the collector copies it; see journal/leak-index.md. Not thread-safe.
 */
final class RouteRecords {
    /** A record, and its entries in the indexes by route id and by prefix. */
    static final int BYTES_PER_ROUTE = 128;

    private static final int PAGE_SIZE = 1024;
    private static final int QUALIFIER = 0;
    private static final int PREFIX_HIGH = 1;
    private static final int PREFIX_LOW = 2;
    private static final int SESSION_ID = 3;
    private static final int ROUTE_ID = 4;
    private static final int INCIDENT_ID = 5;
    private static final int SINCE_MILLIS = 6;
    private static final int STRIDE = 7;

    /** In the qualifier, above the IP version and the prefix length. */
    private static final long HELD_FLAG = 1L << Integer.SIZE;

    private static final class Page {
        final long[] words = new long[STRIDE * PAGE_SIZE];
        final @Nullable LeakedPath[] paths = new LeakedPath[PAGE_SIZE];
        final @Nullable String[] clientNames = new String[PAGE_SIZE];
    }

    private final List<Page> pages = new ArrayList<>();
    private IntArrayList freeIndices = new IntArrayList();
    private int indexLimit;

    /** Returns the index of the new record. */
    int addRoute(LeakedRoute route) {
        int index = freeIndices.isEmpty() ? indexLimit++ : freeIndices.popInt();
        if (index == pages.size() * PAGE_SIZE) {
            pages.add(new Page());
        }
        Page page = pages.get(index / PAGE_SIZE);
        int offset = STRIDE * (index % PAGE_SIZE);
        Prefix prefix = route.key().prefix();
        page.words[offset + QUALIFIER] =
                (route.isHeld() ? HELD_FLAG : 0) | (long) prefix.ipVersion() << Short.SIZE | prefix.length();
        page.words[offset + PREFIX_HIGH] = prefix.high();
        page.words[offset + PREFIX_LOW] = prefix.low();
        page.words[offset + SESSION_ID] = route.key().sessionId();
        page.words[offset + ROUTE_ID] = route.key().routeId();
        page.words[offset + INCIDENT_ID] = route.incidentId();
        page.words[offset + SINCE_MILLIS] = route.sinceMillis();
        page.paths[index % PAGE_SIZE] = route.path();
        page.clientNames[index % PAGE_SIZE] = route.clientName();
        return index;
    }

    /** Removing the last record frees all pages but the first. */
    void removeRoute(int index) {
        Page page = pages.get(index / PAGE_SIZE);
        page.paths[index % PAGE_SIZE] = null;
        page.clientNames[index % PAGE_SIZE] = null;
        freeIndices.add(index);
        if (freeIndices.size() == indexLimit) {
            pages.subList(1, pages.size()).clear();
            freeIndices = new IntArrayList();
            indexLimit = 0;
        }
    }

    LeakedRoute getRoute(int index) {
        Page page = pages.get(index / PAGE_SIZE);
        int offset = STRIDE * (index % PAGE_SIZE);
        return new LeakedRoute(
                getKey(index),
                getPath(index),
                page.words[offset + INCIDENT_ID],
                Objects.requireNonNull(page.clientNames[index % PAGE_SIZE]),
                page.words[offset + SINCE_MILLIS],
                (page.words[offset + QUALIFIER] & HELD_FLAG) != 0);
    }

    void setHeld(int index) {
        pages.get(index / PAGE_SIZE).words[STRIDE * (index % PAGE_SIZE) + QUALIFIER] |= HELD_FLAG;
    }

    LeakedPath getPath(int index) {
        return Objects.requireNonNull(pages.get(index / PAGE_SIZE).paths[index % PAGE_SIZE]);
    }

    RouteKey getKey(int index) {
        long[] words = pages.get(index / PAGE_SIZE).words;
        int offset = STRIDE * (index % PAGE_SIZE);
        long qualifier = words[offset + QUALIFIER];
        Prefix prefix = new Prefix(
                (byte) (qualifier >> Short.SIZE), words[offset + PREFIX_HIGH], words[offset + PREFIX_LOW], (short)
                        qualifier);
        return new RouteKey(prefix, words[offset + SESSION_ID], words[offset + ROUTE_ID]);
    }
}
