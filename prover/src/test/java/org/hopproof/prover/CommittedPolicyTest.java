package org.hopproof.prover;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.TestNetwork;
import org.hopproof.prover.state.proto.Commitment;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommittedPolicyTest {
    private static final int PEER = 64_501;
    private static final Policy POLICY = new Policy(TestNetwork.ASN, new int[] {1}, new int[] {PEER}, new int[0]);

    private final TestNetwork network = new TestNetwork(BudgetSettings.DEFAULT);

    /** A build or a refresh may combine a new directory with the keys from before a rotation, and the reverse. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void claimsDependOnlyOnTheLastKeysAndDirectory(int seed) {
        network.appendCommands(Commands.admit(
                network.getDirectory(),
                network.federationKey,
                List.of(NetworkKeys.generate().createAdmission(PEER))));
        List<NetworkKeys> allKeys = List.of(NetworkKeys.generate(), NetworkKeys.generate());
        List<KeyDirectory> directories =
                List.of(new KeyDirectory(network.getDirectory(), 1), new KeyDirectory(network.getDirectory(), 1));
        Commitment commitment = network.host.getState().getCommitment().toBuilder()
                .setLeafCount(network.getDirectory().getSize())
                .setSeed(ByteString.copyFrom(new byte[32]))
                .build();
        Random random = new Random(seed);
        CommittedPolicy tree = null;
        for (int step = 0; step < 20; step++) {
            NetworkKeys keys = allKeys.get(random.nextInt(2));
            KeyDirectory directory = directories.get(random.nextInt(2));
            if (tree == null || random.nextBoolean()) {
                tree = new CommittedPolicy(POLICY, commitment, directory, keys, tree);
            } else {
                tree.refreshKeys(directory, keys);
            }
            CommittedPolicy expected = new CommittedPolicy(POLICY, commitment, directory, keys, null);
            assertThat(tree.findEntry(PEER)).isEqualTo(expected.findEntry(PEER));
        }
    }
}
