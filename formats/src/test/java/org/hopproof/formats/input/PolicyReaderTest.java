package org.hopproof.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.apache.commons.compress.compressors.xz.XZCompressorOutputStream;
import org.hopproof.core.BadInputException;
import org.hopproof.formats.text.PolicyChange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class PolicyReaderTest {
    private static final int OWNER = 7;

    @TempDir
    private Path directory;

    private Path createPipe(String content) throws Exception {
        Path pipe = directory.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Callable<Path> write = () -> Files.writeString(pipe, content);
        new Thread(new FutureTask<>(write)).start();
        return pipe;
    }

    private static String formatProviders(PolicyChange change) {
        return change.toJson().path("providers").toString();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "8|7|-1\n||\n",
                "8\t7\t-1\tbgp",
                "\uFEFF\"8\";\"7\";\"-1\"\r\n;;\r\n",
                "# title\n8, 7, -1 # transit",
                "8 7 -1",
                "// title\n8 7 -1",
                "// title\n# date\n{\"customer\": 7, /* transit */ \"providers\": [8]}",
                "/* title\n */ {\"customer\": 7, \"providers\": [8]}",
                "\n{\"customer\": \"AS7\", \"providers\": [\"AS8\"]}"
            })
    void importsFromAPipe(String content) throws Exception {
        assertThat(formatProviders(PolicyReader.importPolicy(createPipe(content), OWNER, Instant.EPOCH)))
                .isEqualTo("[8]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "providers\u00A0= [8]",
                "// title\nproviders = [8]",
                "```toml\nproviders = [8]\n```",
                "// title\n{\"asn\": 7, \"providers\": [8]} // own",
                "/* title\n */\n[ // networks\n {\"asn\": 7, \"providers\": [8 /* transit */]}]",
                "# networks\n{\"asn\": 6, \"providers\": [9]}\n  # own\n{\"asn\": 7, \"providers\": [8]}",
                "[\n {\"asn\": 6, \"providers\": [9]},\n {\"asn\": 7, \"providers\": [8]}\n]"
            })
    void readsAPolicyFileFromAPipe(String content) throws Exception {
        assertThat(formatProviders(PolicyReader.readPolicyFile(createPipe(content), OWNER)))
                .isEqualTo("[8]");
    }

    @Test
    void importsFromXz() throws IOException {
        Path file = directory.resolve("links.xz");
        try (OutputStream output = new XZCompressorOutputStream(Files.newOutputStream(file))) {
            output.write("8|7|-1\n".getBytes(UTF_8));
        }
        assertThat(formatProviders(PolicyReader.importPolicy(file, OWNER, Instant.EPOCH)))
                .isEqualTo("[8]");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            quoteCharacter = '`',
            value = {
                "`#N/A|7|-1` ~ line 1: '#N/A' is a spreadsheet error",
                "8|#VALUE!|-1 ~ '#VALUE!'",
                "`PK\3\4\24\0` ~ zip"
            })
    void namesWhatItCannotImport(String content, String expectedMessage) throws IOException {
        Path file = Files.writeString(directory.resolve("links"), content + "\n9|7|-1\n");
        assertThatThrownBy(() -> PolicyReader.importPolicy(file, OWNER, Instant.EPOCH))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            value = {
                "providers = [8, AS9] ~ 'AS9'",
                "providers = [\u201C8\u201D] ~ U+201C LEFT DOUBLE QUOTATION MARK",
                "providers = [8] // transit ~ a comment in TOML starts with #",
                "providers: [8] ~ 'providers:'"
            })
    void namesTheTokenOfATomlError(String line, String expectedToken) throws IOException {
        Path file = Files.writeString(directory.resolve("policy.toml"), "# lists\n" + line + "\n");
        assertThatThrownBy(() -> PolicyReader.readPolicyFile(file, OWNER))
                .hasMessageContaining("line 2")
                .hasMessageContaining(expectedToken);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "provider,customer,relationship\n8,7,-1",
                "{\"customer\": 7, \"providers\": [8], \"source\": [{\"validity\": {\"notAfter\": \"1970-01-01T00:00:09Z\"}},"
                        + " {\"validity\": {\"notAfter\": \"1970-01-02T00:00:00Z\"}}]}",
                "[{\"customer\": 7, \"providers\": [9], \"expires\": 100}, {\"customer\": 7, \"providers\": [8]}]",
                "{\"aspa\": {\"AS7\": [\"AS8\"], \"9\": [1]}}",
                "{\"customer_asid\": 7, \"providers\": [8], \"expires\": 101, \"validation\": \"OK\"}"
            })
    void importsAHeaderRowAndEachValidatorsCurrentRecord(String content) throws IOException {
        Path file = Files.writeString(directory.resolve("input"), content);
        assertThat(formatProviders(PolicyReader.importPolicy(file, OWNER, Instant.ofEpochSecond(100))))
                .isEqualTo("[8]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '~', textBlock = """
            {"customer_asid": 7, "providers": [8], "expires": 100} ~ expired at 1970-01-01T00:01:40Z
            {"customer_asid": 7, "providers": [8], "valid_until": 99} ~ expired at
            {"customer": 7, "providers": [8], "source": [{"validity": {"notAfter": "1970-01-01T00:00:09Z"}}]} ~ expired at
            {"customer_asid": 7, "providers": [8], "validation": "Failed"} ~ has failed validation
            {"customer_asid": 7, "providers": []} ~ has an empty list of providers
            customer,provider,relationship ~ line 1: the header row
            """)
    void refusesAnExpiredOrFailedRecordAndReversedColumns(String content, String expectedMessage) throws IOException {
        Path file = Files.writeString(directory.resolve("input"), content);
        assertThatThrownBy(() -> PolicyReader.importPolicy(file, OWNER, Instant.ofEpochSecond(100)))
                .hasMessageContaining(expectedMessage);
    }
}
