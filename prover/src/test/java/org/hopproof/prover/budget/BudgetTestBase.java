package org.hopproof.prover.budget;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a new fixture. */
abstract class BudgetTestBase {
    BudgetFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new BudgetFixture(directory);
    }

    @AfterEach
    void closeFixture() throws IOException {
        fixture.close();
    }
}
