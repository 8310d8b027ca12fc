package org.hopproof.http.api;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a new host. */
@Timeout(300)
abstract class HttpTestBase {
    @TempDir
    Path directory;

    HttpFixture fixture;

    @BeforeEach
    void startHost() throws Exception {
        fixture = new HttpFixture(directory);
    }

    @AfterEach
    void stopHost() throws IOException {
        fixture.close();
    }
}
