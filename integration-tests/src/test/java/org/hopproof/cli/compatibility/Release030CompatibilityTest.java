package org.hopproof.cli.compatibility;

class Release030CompatibilityTest extends StandbyReleaseTestBase {
    Release030CompatibilityTest() {
        super("0.3.0");
    }
}
