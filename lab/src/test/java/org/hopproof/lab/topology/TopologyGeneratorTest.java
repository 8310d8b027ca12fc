package org.hopproof.lab.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopologyGeneratorTest {
    private static final Topology FULL = TopologyGenerator.generate(40_000, 1);

    private static int[] getSortedCounts(Function<Policy, int[]> list) {
        return FULL.getMemberPolicies().stream()
                .mapToInt(policy -> list.apply(policy).length)
                .sorted()
                .toArray();
    }

    @Test
    void providerCountsMatchTheInternet() {
        int[] counts = getSortedCounts(Policy::providers);
        assertThat(IntStream.of(counts).filter(count -> count == 0)).hasSize(19);
        assertThat(IntStream.of(counts).average().orElseThrow()).isBetween(1.9, 2.1);
        assertThat(counts[20_000]).isEqualTo(2);
        assertThat(counts[39_600]).isBetween(7, 9);
        assertThat(counts[39_999]).isBetween(195, 205);
    }

    @Test
    void peerCountsMatchTheInternet() {
        int[] counts = getSortedCounts(Policy::peers);
        assertThat(IntStream.of(counts).average().orElseThrow() / 2).isBetween(4.8, 5.6);
        assertThat(counts[20_000]).isZero();
        assertThat(counts[39_600]).isBetween(170, 200);
        assertThat(counts[39_999]).isGreaterThan(4_000);
    }

    @Test
    void customerCountsMatchTheInternet() {
        int[] counts = getSortedCounts(Policy::customers);
        assertThat(IntStream.of(counts).filter(count -> count == 0).count()).isEqualTo(33_600);
        assertThat(counts[39_999]).isBetween(6_000, 6_600);
        double topShare = (double) Arrays.stream(counts, 39_900, 40_000).sum()
                / IntStream.of(counts).sum();
        assertThat(topShare).isBetween(0.37, 0.43);
    }

    @Test
    void hasMutualTransitAndAsnsOfEveryWidth() {
        assertThat(FULL.getMemberPolicies())
                .anyMatch(policy -> IntStream.of(policy.customers())
                        .anyMatch(customer -> policy.getRelation(customer) == Relation.PROVIDER))
                .anyMatch(policy -> policy.asn() < 0)
                .anyMatch(policy -> policy.asn() > 0xFFFF)
                .anyMatch(policy -> policy.asn() > 0 && policy.asn() <= 0xFFFF);
    }

    @Test
    void indexAndHostSayNothingAboutSize() {
        int[] transit = IntStream.range(0, FULL.getSize())
                .filter(index -> FULL.getPolicy(index).customers().length > 0)
                .toArray();
        for (int quarter : new int[] {0, 1, 2, 3}) {
            assertThat(IntStream.of(transit).filter(index -> index / 10_000 == quarter))
                    .hasSizeBetween(1_450, 1_750);
            assertThat(IntStream.of(transit).filter(index -> FULL.getHostIndex(FULL.getAsn(index), 4) == quarter))
                    .hasSizeBetween(1_450, 1_750);
        }
    }

    @Test
    void dependsOnlyOnSizeAndSeed() {
        List<Policy> policies = TopologyGenerator.generate(500, 3).getMemberPolicies();
        assertThat(TopologyGenerator.generate(500, 3).getMemberPolicies()).isEqualTo(policies);
        assertThat(TopologyGenerator.generate(500, 4).getMemberPolicies()).isNotEqualTo(policies);
    }

    @Test
    void everySmallSizeGivesLinksThatBothEndsList() {
        for (int size = TopologyGenerator.MIN_NETWORK_COUNT; size < 200; size++) {
            Topology topology = TopologyGenerator.generate(size, size);
            assertThat(topology.getMemberCount()).isEqualTo(size).isEqualTo(topology.getSize());
            for (Policy policy : topology.getMemberPolicies()) {
                for (int provider : policy.providers()) {
                    assertThat(topology.getPolicy(topology.findIndex(provider)).customers())
                            .contains(policy.asn());
                }
                for (int peer : policy.peers()) {
                    assertThat(topology.getPolicy(topology.findIndex(peer)).peers())
                            .contains(policy.asn());
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 4, 100_001})
    void rejectsSizeOutOfRange(int size) {
        assertThatThrownBy(() -> TopologyGenerator.generate(size, 1))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(size + " is outside");
    }
}
