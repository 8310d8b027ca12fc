package org.hopproof.node.verifier;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Reusable objects with dense ids, so that other structures refer to them by an int. Not thread-safe. */
final class Pool<T> {
    private final IntFunction<T> factory;
    private final List<T> objects = new ArrayList<>();
    private final IntArrayList freeIds = new IntArrayList();

    Pool(IntFunction<T> factory) {
        this.factory = factory;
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
