package org.hopproof.node.verifier;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Reusable objects with dense ids, so that other structures refer to them by an int. Not thread-safe. */
final class Pool<T> {
    private static final int INITIAL_SIZE = 8_192;

    private final IntFunction<T> factory;
    private final List<T> objects = new ArrayList<>();
    private final IntArrayList freeIds = new IntArrayList();

    /** Creates the first objects now. A reset that had to create them would pause for their collection too. */
    Pool(IntFunction<T> factory) {
        this.factory = factory;
        for (int id = 0; id < INITIAL_SIZE; id++) {
            objects.add(factory.apply(id));
            freeIds.add(INITIAL_SIZE - 1 - id);
        }
    }

    T acquire() {
        if (!freeIds.isEmpty()) {
            return objects.get(freeIds.popInt());
        }
        T created = factory.apply(objects.size());
        objects.add(created);
        return created;
    }

    T get(int id) {
        return objects.get(id);
    }

    void release(int id) {
        freeIds.add(id);
    }

    int getAcquiredCount() {
        return objects.size() - freeIds.size();
    }
}
