package org.hopproof.core.commitment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.hopproof.simd.LaneHasher;
import org.junit.jupiter.api.Test;

/** A small edit of {@link LaneHasher} can make the compiler allocate its vectors, which no result would show. */
class VectorAllocationTest {
    private static final int PASS_COUNT = 5_000;

    /** Prints the bytes that the last pass allocated. */
    public static void main(String[] arguments) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        LaneHasher hasher = new LaneHasher(TreeHasher.NODE_TAG);
        long allocatedBytes = 0;
        for (int pass = 0; pass < PASS_COUNT; pass++) {
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            hasher.hashParents();
            allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
        }
        System.out.print(allocatedBytes);
    }

    @Test
    void compiledHasherAllocatesNothingUnderTheOptionsOfANode() throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@../packaging/conf/compiler.jvm.options",
                        "@../packaging/conf/multicore.jvm.options",
                        "@../packaging/conf/large-jit.jvm.options",
                        "-Xbatch",
                        "-cp",
                        System.getProperty("java.class.path"),
                        VectorAllocationTest.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        assertThat(process.getInputStream()).asString(StandardCharsets.UTF_8).isEqualTo("0");
    }
}
