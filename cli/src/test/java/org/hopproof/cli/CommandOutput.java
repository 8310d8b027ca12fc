package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.hopproof.net.Json;

/** What one command printed and returned when it ran in this process. */
public record CommandOutput(int status, String out, String err) {
    public static CommandOutput runCommand(Object... arguments) {
        return runInFileSystem(FileSystems.getDefault(), arguments);
    }

    /** Gives the command its paths in {@code fileSystem}. */
    public static CommandOutput runInFileSystem(FileSystem fileSystem, Object[] arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int status = Main.createCommandLine()
                .registerConverter(Path.class, fileSystem::getPath)
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
        return new CommandOutput(status, out.toString(), err.toString());
    }

    /** Splits {@code command} at spaces, checks its exit status, and returns its standard output and error together. */
    static String runWithProfile(Path profileFile, int expectedStatus, String command) {
        CommandOutput output = runCommand((Object[]) (command + " --profile " + profileFile).split(" "));
        String text = output.out + output.err;
        assertThat(output.status).as(text).isEqualTo(expectedStatus);
        return text;
    }

    static List<JsonNode> parseLines(String text) throws IOException {
        return Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(text).readAll();
    }
}
