package org.hopproof.http.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ApiResponseTest {
    @Test
    void aChangeThatEndsAfterTheWorkersHaveStoppedIsNoInternalError() {
        ExecutorService workers = Executors.newSingleThreadExecutor();
        CompletableFuture<ApiResponse> change = new CompletableFuture<>();
        CompletableFuture<ApiResponse> response =
                change.thenApplyAsync(value -> value, workers).exceptionally(ApiResponse::ofFailure);
        workers.shutdown();
        change.complete(null);

        assertThat(response.join().status().code()).isEqualTo(503);
    }
}
