package org.hopproof.relay.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BundleCapacityTest {
    private static final long GIB = 1L << 30;

    /** The Internet's degrees give a network 32 entries on average, which have 769 bytes at this size. */
    @Test
    void defaultHoldsTwoBundlesOfEachOf100000Networks() {
        assertThat(new BundleCapacity(64 * GIB, null).getBytes(100_000)).isBetween(2L * 100_000 * 32 * 769, 8 * GIB);
    }

    @Test
    void smallerOfTheMachineAndTheConfigurationAppliesAndIsNamed() {
        BundleCapacity configured = new BundleCapacity(2 * GIB, GIB);
        assertThat(configured.getBytes(100_000)).isEqualTo(GIB);
        assertThat(configured.describeRemedy(GIB)).contains("bundle_memory_mib");

        BundleCapacity small = new BundleCapacity(GIB, 2 * GIB);
        assertThat(small.getBytes(100_000)).isEqualTo(GIB);
        assertThat(small.describeRemedy(GIB)).contains("machine");
    }
}
