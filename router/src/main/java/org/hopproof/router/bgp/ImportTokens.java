package org.hopproof.router.bgp;

import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.router.session.TokenValidator;
import org.jspecify.annotations.Nullable;

/**
 * The number of a session's routes with each import token. A token expires without any message from the router, so it is checked
 * when the status is read. Runs on the session's event loop; {@link #countInvalidRoutes} is thread-safe, and may miss the latest routes.
 */
final class ImportTokens {
    /** An upper estimate of the memory of one token. */
    private static final int BYTES_PER_TOKEN = 112;

    private static final int BYTES_PER_SET = 8;

    private record Key(int neighborAsn, long token) {
        /** A neighbor chooses the token, unless the router deletes forged ones. */
        @Override
        public int hashCode() {
            return (int) SecretHash.finishHash(SecretHash.addWord(SecretHash.addWord(0, token), neighborAsn));
        }
    }

    private static final class Usage {
        final Key key;
        int setCount;
        int routeCount;

        Usage(Key key) {
            this.key = key;
        }
    }

    private final Map<Key, Usage> usagesByKey = new ConcurrentHashMap<>();
    private final ObjectArrayList<@Nullable Usage> usagesBySet = new ObjectArrayList<>();
    private final TokenValidator validator;
    private final LongConsumer memoryCounter;

    ImportTokens(TokenValidator validator, LongConsumer memoryCounter) {
        this.validator = validator;
        this.memoryCounter = memoryCounter;
    }

    void addSet(int setId, int neighborAsn, long token) {
        Usage usage = usagesByKey.computeIfAbsent(new Key(neighborAsn, token), Usage::new);
        if (usage.setCount++ == 0) {
            memoryCounter.accept(BYTES_PER_TOKEN);
        }
        while (usagesBySet.size() <= setId) {
            usagesBySet.add(null);
            memoryCounter.accept(BYTES_PER_SET);
        }
        usagesBySet.set(setId, usage);
    }

    private @Nullable Usage findUsage(int setId) {
        return setId < usagesBySet.size() ? usagesBySet.get(setId) : null;
    }

    /** Like {@link #countRoute}, it ignores a set that was not added. */
    void removeSet(int setId) {
        Usage usage = findUsage(setId);
        if (usage != null) {
            usagesBySet.set(setId, null);
            if (--usage.setCount == 0) {
                usagesByKey.remove(usage.key);
                memoryCounter.accept(-BYTES_PER_TOKEN);
            }
        }
    }

    /** {@code change} is 1 or -1. */
    void countRoute(int setId, int change) {
        Usage usage = findUsage(setId);
        if (usage != null) {
            usage.routeCount += change;
        }
    }

    int countInvalidRoutes() {
        return usagesByKey.values().stream()
                .filter(usage -> !validator.isValid(usage.key.neighborAsn, usage.key.token))
                .mapToInt(usage -> usage.routeCount)
                .sum();
    }
}
