package org.hopproof.core.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.core.crypto.LaneSelector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Builds trees in a JVM that compiles them as one did that produced wrong peer locks. See journal/bug-miscompiled-peer-lock.md. */
class CompiledTreeTest {
    private static final int LEAF_COUNT = 600;
    private static final int TREE_COUNT = 1_000;

    private static final List<String> COMPILE_COMMANDS = List.of(
            "quiet",
            "exclude,*.CompiledTreeTest::*",
            "dontinline,*.SecretStream::readSecrets",
            "dontinline,*.TieredTree::hashTier",
            "dontinline,java.util.stream.IntStream::concat",
            "dontinline,java.util.stream.IntPipeline::toArray",
            "inline,*.SecretStream::readBytes",
            "inline,*.PeerLocks::computeLock",
            "inline,*.NeighborLeaves::<init>");

    @Test
    void everyPeerKeyOpensItsLock(@TempDir Path directory) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseG1GC",
                "-Xbatch",
                "-XX:CompileThresholdScaling=0.2"));
        COMPILE_COMMANDS.forEach(line -> command.add("-XX:CompileCommand=" + line));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), CompiledTreeTest.class.getName()));
        Path outputFile = directory.resolve("output");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            assertThat(process.waitFor(5, TimeUnit.MINUTES)).isTrue();
        } finally {
            process.destroyForcibly();
        }

        assertThat(Files.readString(outputFile)).contains("Trees with a wrong lock: 0.");
        assertThat(process.exitValue()).isZero();
    }

    /** Checks the trees only after the last build, so that the check does not change the compiler's profile. */
    public static void main(String[] arguments) {
        Random random = new Random(1);
        TreeShape shape = TreeShape.create(1, IntStream.rangeClosed(1, 300).toArray(), asn -> asn - 1);
        SubtreeHasher hasher = new SubtreeHasher(LaneSelector.Mode.SCALAR);
        List<TieredTree> trees = new ArrayList<>();
        for (int count = 0; count < TREE_COUNT; count++) {
            int[] peers = random.ints(random.nextInt(3), 1, LEAF_COUNT)
                    .distinct()
                    .sorted()
                    .toArray();
            int[] providers = random.ints(1 + random.nextInt(4), 1, LEAF_COUNT)
                    .filter(index -> Arrays.binarySearch(peers, index) < 0)
                    .distinct()
                    .sorted()
                    .toArray();
            byte[] seed = new byte[TreeSpec.SEED_LENGTH];
            random.nextBytes(seed);
            TreeSpec spec = new TreeSpec(1, 0, 1, shape, LEAF_COUNT, seed, providers, peers, true);
            trees.add(new TieredTree(spec, index -> index + 1, TieredTree.SMALL_SUBTREE_HEIGHT, hasher));
        }
        long wrongCount = trees.stream().filter(CompiledTreeTest::hasWrongLock).count();
        System.out.println("Trees with a wrong lock: " + wrongCount + ".");
    }

    private static boolean hasWrongLock(TieredTree tree) {
        return IntStream.of(tree.getSpec().peerIndices())
                .anyMatch(peer -> !new PeerLocks()
                        .verifyPeerKey(
                                tree.createAddress().setSubject(peer + 1, peer),
                                tree.createProof(peer, index -> index + 1),
                                Proofs.SECRET_OFFSET,
                                Objects.requireNonNull(tree.findPeerKey(peer)),
                                0));
    }
}
