package org.hopproof.node.verifier.fetch;

import java.util.Arrays;

/**
 * One reference for each id of a {@link Pool}. G1 scans every 512 bytes of the old generation in which a reference was
 * stored, so a reference field in thousands of pooled objects lengthens each pause by milliseconds, while this array
 * has 128 references in those bytes. Not thread-safe.
 */
public final class ReferenceTable<T> {
    private Object[] references = {};

    @SuppressWarnings("unchecked")
    public T get(int id) {
        return (T) references[id];
    }

    @SuppressWarnings("ReferenceEquality")
    public void set(int id, T reference) {
        if (id >= references.length) {
            references = Arrays.copyOf(references, 2 * id + 1);
        }
        // A store costs a fence, and an id is often reused for the same reference.
        if (references[id] != reference) {
            references[id] = reference;
        }
    }
}
