package org.hopproof.prover;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a new fixture. */
abstract class ProverTestBase {
    ProverFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new ProverFixture(directory);
    }

    @AfterEach
    void closeFixture() throws IOException {
        fixture.close();
    }
}
