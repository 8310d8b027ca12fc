package org.hopproof.lab.bench;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.SourceMutation;

/** When the hosts of a lab entered certain blocks of one class of the transport, in {@link System#nanoTime}. */
public record CallLog(Path file) {
    /**
     * Makes each host that starts with {@code options} append to a file in {@code directory} whenever it enters a block of
     * {@code className} whose source text starts with one of {@code blockHeaders}.
     */
    static CallLog install(LabOptions options, Path directory, String className, String... blockHeaders)
            throws IOException {
        Path file = Files.createFile(directory.resolve(className + ".calls"));
        Path classDirectory = directory.resolve(className);
        String call = CallLog.class.getName() + ".recordCall(\"" + file + "\");";
        SourceMutation.compileClasses(
                Stream.of(blockHeaders)
                        .map(header -> new SourceMutation("transport", "transport/" + className, header, header + call))
                        .toList(),
                classDirectory,
                options.classPath);
        options.classPath = classDirectory + File.pathSeparator + options.classPath;
        return new CallLog(file);
    }

    /** Runs in a host. */
    public static void recordCall(String fileName) {
        try {
            Files.write(
                    Path.of(fileName),
                    ByteBuffer.allocate(Long.BYTES).putLong(System.nanoTime()).array(),
                    StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    LongStream readCallNanos() throws IOException {
        LongBuffer values = ByteBuffer.wrap(Files.readAllBytes(file)).asLongBuffer();
        return IntStream.range(0, values.limit()).mapToLong(values::get);
    }
}
