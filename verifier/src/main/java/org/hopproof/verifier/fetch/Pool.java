package org.hopproof.verifier.fetch;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Reusable objects with dense ids, so that other structures refer to them by an int. Not thread-safe. */
public final class Pool<T> {
    private static final int INITIAL_SIZE = 2_048;

    private final IntFunction<T> factory;
    private final List<T> objects = new ArrayList<>();
    private final IntArrayList freeIds = new IntArrayList();

    /** Creates the first objects now. A reset that had to create them would pause for their collection too. */
    public Pool(IntFunction<T> factory) {
        this.factory = factory;
        for (int id = 0; id < INITIAL_SIZE; id++) {
            objects.add(factory.apply(id));
            freeIds.add(INITIAL_SIZE - 1 - id);
        }
    }

    public T acquire() {
        if (!freeIds.isEmpty()) {
            return objects.get(freeIds.popInt());
        }
        T created = factory.apply(objects.size());
        objects.add(created);
        return created;
    }

    public T get(int id) {
        return objects.get(id);
    }

    public void release(int id) {
        freeIds.add(id);
    }

    public int getAcquiredCount() {
        return objects.size() - freeIds.size();
    }
}
