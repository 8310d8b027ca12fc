package org.hopproof.core.sealed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.crypto.LaneSelector.Mode;
import org.hopproof.core.crypto.VectorSupport;
import org.hopproof.core.proof.ExampleNetwork;
import org.hopproof.core.proof.LeafAddress;
import org.hopproof.core.proof.TieredTree;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the compiled vector code in a JVM with a node's options. A small edit of the kernel can make the compiler allocate
 * its vectors, which would turn the lanes off and change no result.
 */
class CompiledLanesTest {

    /** Prints whether the lanes are on, and the bytes that deriving and opening a full batch allocated. */
    public static void main(String[] arguments) {
        boolean isCompiled = VectorSupport.warmUp();
        AnswerBatchTest.checkMixedBatches(Mode.AUTOMATIC);
        ExampleNetwork network = ExampleNetwork.generate(1500, 1200, 1);
        TieredTree tree = network.buildTree();
        assertThat(tree.getRoot()).isEqualTo(network.buildReference().getRoot());
        System.out.print(isCompiled + " " + measureAllocation(tree));
    }

    /** Returns the least of several passes, since the first one links and loads classes. */
    private static long measureAllocation(TieredTree tree) {
        List<AnswerSealer.Entry> entries = new AnswerSealer(Mode.AUTOMATIC)
                .sealAnswers(
                        tree,
                        ExampleNetwork::getAsn,
                        IntStream.range(0, AnswerBatch.CAPACITY)
                                .mapToObj(subject -> new AnswerSealer.Request(subject, TokenKind.LINK, 1, 2))
                                .toList());
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        LookupIdBatch ids = new LookupIdBatch(Mode.AUTOMATIC);
        AnswerBatch batch = new AnswerBatch(Mode.AUTOMATIC);
        LeafAddress address = tree.createAddress();
        int length = address.getPaddedLength();
        byte[] buffer = new byte[AnswerBatch.CAPACITY * length];
        byte[] id = new byte[LookupIdBatch.ID_LENGTH];
        long minBytes = Long.MAX_VALUE;
        for (int pass = 0; pass < 10; pass++) {
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            for (int subject = 0; subject < AnswerBatch.CAPACITY; subject++) {
                address.setSubject(ExampleNetwork.getAsn(subject), subject);
                System.arraycopy(entries.get(subject).ciphertext(), 0, buffer, subject * length, length);
                ids.addLookup(address, TokenKind.LINK, 1, 2, id, 0);
                batch.addSealedAnswer(
                        address, TokenKind.LINK, 1, 2, buffer, subject * length, address.getProofLength());
            }
            ids.writeIds();
            long validMask = batch.checkAnswers();
            minBytes = Math.min(minBytes, threads.getCurrentThreadAllocatedBytes() - startBytes);
            assertThat(validMask).isEqualTo(-1L);
        }
        return minBytes;
    }

    /** {@code -Xbatch} makes the warm-up wait for the compiler, so that no load can exhaust its rounds. */
    @ParameterizedTest
    @CsvSource({"multicore,64", "small,32"})
    void aNodeGetsTheLanesAndAllocatesNothing(String profile, int maxVectorSize) throws IOException {
        assumeTrue(VectorSupport.getLaneCount() > 1, "this processor has no vectors of 8 lanes");
        assertThat(runMain(
                        "@../packaging/conf/compiler.jvm.options",
                        "@../packaging/conf/" + profile + ".jvm.options",
                        "-XX:MaxVectorSize=" + Math.min(maxVectorSize, Integer.BYTES * VectorSupport.getLaneCount()),
                        "-Xbatch"))
                .isEqualTo("true 0");
    }

    @Test
    void aJvmWithoutTheVectorApiTakesTheScalarPath() throws IOException {
        assertThat(runMain()).isEqualTo("false 0");
    }

    /** Returns the last line of the output, and all of it after a failure. */
    private static String runMain(String... options) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of(options));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), CompiledLanesTest.class.getName()));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return process.onExit().join().exitValue() == 0 ? output.substring(output.lastIndexOf('\n') + 1) : output;
    }
}
