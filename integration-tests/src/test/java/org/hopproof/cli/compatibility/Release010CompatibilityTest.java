package org.hopproof.cli.compatibility;

class Release010CompatibilityTest extends ReleaseCompatibilityTestBase {
    Release010CompatibilityTest() {
        super("0.1.0", 1);
    }
}
