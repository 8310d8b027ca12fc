package org.hopproof.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;

/** A replacement in a copy of a product class's source. If the class changes, {@code original} must follow it. */
public record SourceMutation(String module, String className, String original, String replacement) {
    /** Compiles the mutated classes into {@code directory}, which then goes before {@code classPath}. */
    public static void compileClasses(List<SourceMutation> mutations, Path directory, String classPath)
            throws IOException {
        Files.createDirectories(directory);
        List<String> arguments = new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", directory.toString()));
        Map<Path, String> sources = new LinkedHashMap<>();
        for (SourceMutation mutation : mutations) {
            Path sourceFile =
                    Path.of("..", mutation.module, "src/main/java/org/hopproof", mutation.className + ".java");
            String source = sources.containsKey(sourceFile) ? sources.get(sourceFile) : Files.readString(sourceFile);
            assertThat(source.contains(mutation.original))
                    .as("%s contains '%s'", sourceFile, mutation.original)
                    .isTrue();
            sources.put(sourceFile, source.replace(mutation.original, mutation.replacement));
        }
        for (Map.Entry<Path, String> source : sources.entrySet()) {
            Path copy = directory.resolve(source.getKey().getFileName());
            arguments.add(Files.writeString(copy, source.getValue()).toString());
        }
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        int exitCode = ToolProvider.getSystemJavaCompiler().run(null, output, output, arguments.toArray(String[]::new));
        assertThat(exitCode).as("javac: %s", output).isZero();
    }
}
