package org.hopproof.cli.routers;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Overlaps steps that mostly wait for other processes. */
final class Parallel {
    @FunctionalInterface
    interface Step<T> {
        void run(T element) throws IOException;
    }

    private Parallel() {}

    /** Runs {@code step} on a thread of its own for each element, waits for all, and then throws the first failure. */
    static <T> void runForEach(Collection<T> elements, Step<T> step) {
        List<CompletableFuture<Void>> results = elements.stream()
                .map(element -> CompletableFuture.runAsync(
                        () -> {
                            try {
                                step.run(element);
                            } catch (IOException e) {
                                throw new CompletionException(e);
                            }
                        },
                        task -> new Thread(task).start()))
                .toList();
        CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)).join();
    }
}
