package org.hopproof.router.bmp;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.hopproof.core.path.Update;
import org.hopproof.router.session.PrefixIndex;
import org.hopproof.router.session.RouteStore;

/**
 * The routes of one store whose ADD-PATH identifiers the router has omitted. They are stored under the identifiers -1,
 * -2 and so on. A later withdrawal with an unknown identifier ends one of its prefix's routes without saying which, so all
 * stay watched until there were as many withdrawals as routes. An announcement with an identifier ends none, since a
 * repetition cannot be told from a further path. Runs on its session's event loop.
 */
final class UnidentifiedRoutes {
    /** Bounds the routes of one prefix. The last is replaced. */
    private static final int MAX_PATH_COUNT = 256;

    private final RouteStore store;
    private final BitSet indices = new BitSet();

    /** Has one of a prefix's routes for each of its withdrawals with an unknown identifier. */
    private final BitSet countedIndices = new BitSet();

    UnidentifiedRoutes(RouteStore store) {
        this.store = store;
    }

    /** {@code isInFirstTable} makes the route a further path of its prefix. Otherwise it replaces the others. Returns its index. */
    int announceRoute(Update route, int setId, boolean isInFirstTable) {
        IntArrayList siblings = listSiblings(route);
        int pathId = isInFirstTable ? -Math.min(siblings.size() + 1, MAX_PATH_COUNT) : -1;
        int index = store.addRoute(route, pathId);
        indices.set(index);
        countedIndices.clear(index);
        store.watchRoute(index, setId);
        if (!isInFirstTable) {
            siblings.rem(index);
            siblings.forEach(this::removeRoute);
        }
        return index;
    }

    /** Handles a withdrawal whose identifier no route has. */
    void countWithdrawal(Update route) {
        IntArrayList siblings = listSiblings(route);
        int[] uncounted =
                siblings.intStream().filter(index -> !countedIndices.get(index)).toArray();
        if (uncounted.length > 1) {
            countedIndices.set(uncounted[0]);
        } else {
            siblings.forEach(this::removeRoute);
        }
    }

    /** Handles a withdrawal without an identifier. */
    void withdrawPrefix(Update route) {
        listSiblings(route).forEach(this::removeRoute);
    }

    boolean isEmpty() {
        return indices.isEmpty();
    }

    /** Removes any route of the store. */
    void removeRoute(int index) {
        indices.clear(index);
        countedIndices.clear(index);
        store.removeRoute(index);
    }

    private IntArrayList listSiblings(Update route) {
        IntArrayList siblings = new IntArrayList();
        int firstIndex = isEmpty() ? PrefixIndex.ABSENT : store.getPrefixes().findPrefix(route);
        if (firstIndex != PrefixIndex.ABSENT) {
            int index = firstIndex;
            do {
                if (indices.get(index)) {
                    siblings.add(index);
                }
                index = store.getPrefixes().getNextIndex(index);
            } while (index != firstIndex);
        }
        return siblings;
    }
}
