package org.hopproof.log.register;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable map. A change copies the list of shards and one shard, about 3 KB for 100,000 entries. */
final class ShardedMap<K, V> {
    private static final int SHARD_COUNT = 509;

    private final List<Object2ObjectOpenHashMap<K, V>> shards;

    private ShardedMap(List<Object2ObjectOpenHashMap<K, V>> shards) {
        this.shards = shards;
    }

    static <K, V> ShardedMap<K, V> copyOf(Map<K, V> entries) {
        Object2ObjectOpenHashMap<K, V> empty = new Object2ObjectOpenHashMap<>(0);
        List<Object2ObjectOpenHashMap<K, V>> shards = new ArrayList<>(Collections.nCopies(SHARD_COUNT, empty));
        entries.forEach((key, value) -> {
            int index = getShardIndex(key);
            if (shards.get(index).isEmpty()) {
                shards.set(index, empty.clone());
            }
            shards.get(index).put(key, value);
        });
        return new ShardedMap<>(shards);
    }

    private static int getShardIndex(Object key) {
        return Math.floorMod(key.hashCode(), SHARD_COUNT);
    }

    @Nullable
    V findValue(K key) {
        return shards.get(getShardIndex(key)).get(key);
    }

    /** Returns a copy in which {@code key} has {@code value}, or is absent if that is null. */
    ShardedMap<K, V> withValue(K key, @Nullable V value) {
        int index = getShardIndex(key);
        Object2ObjectOpenHashMap<K, V> shard = shards.get(index).clone();
        if (value == null) {
            shard.remove(key);
        } else {
            shard.put(key, value);
        }
        List<Object2ObjectOpenHashMap<K, V>> copy = new ArrayList<>(shards);
        copy.set(index, shard);
        return new ShardedMap<>(copy);
    }

    Stream<V> streamValues() {
        return shards.stream().flatMap(shard -> shard.values().stream());
    }
}
