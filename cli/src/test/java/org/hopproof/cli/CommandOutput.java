package org.hopproof.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.List;
import org.hopproof.net.Json;

/** What one command printed and returned when it ran in this process. */
record CommandOutput(int status, String out, String err) {
    static CommandOutput runCommand(Object... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int status = Main.createCommandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
        return new CommandOutput(status, out.toString(), err.toString());
    }

    static List<JsonNode> parseLines(String text) throws IOException {
        return Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(text).readAll();
    }
}
