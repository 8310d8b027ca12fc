package org.hopproof.router.session;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the stores of one connection, so that a route id needs no reference, which the collector would have to trace. One
 * thread changes it; another may get a store whose number was handed to it.
 */
final class RouteStores {
    private final IntArrayList freeNumbers = new IntArrayList();
    private volatile @Nullable RouteStore[] stores = new RouteStore[1];
    private int numberLimit;

    int addStore(RouteStore store) {
        int number = freeNumbers.isEmpty() ? numberLimit++ : freeNumbers.popInt();
        if (number == stores.length) {
            stores = Arrays.copyOf(stores, 2 * number);
        }
        stores[number] = store;
        return number;
    }

    void removeStore(int number) {
        stores[number] = null;
        freeNumbers.add(number);
    }

    RouteStore getStore(int number) {
        return Objects.requireNonNull(stores[number]);
    }
}
