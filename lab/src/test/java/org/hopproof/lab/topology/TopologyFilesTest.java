package org.hopproof.lab.topology;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.policy.Policy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyFilesTest {
    private static final String AS_REL = "# links\n1|2|-1\n2|1|-1|bgp\n2|4200000000|0\n";
    private static final String POLICIES = """
            {"asn": 1, "providers": [2, 9]}
            {"asn": 2, "providers": [], "peers": [3]}
            {"asn": 3, "providers": [], "customers": [7]}
            {"asn": 4, "member": false}
            {"asn": 5, "member": false, "providers": [2, 3]}
            """;

    @TempDir
    Path directory;

    private Path writeFile(byte[] content) throws IOException {
        return Files.write(directory.resolve("input"), content);
    }

    private List<Policy> readAsRel(byte[] content) throws IOException {
        return TopologyFiles.readAsRel(writeFile(content)).getMemberPolicies();
    }

    @Test
    void readsPoliciesFromAnIndentedArrayWithComments(@TempDir Path arrayDirectory) throws IOException {
        Path file = Files.writeString(arrayDirectory.resolve("policies.json"), """
                // exported
                [
                  {"asn": 1, "providers": [2]} # stub
                  ,
                  {
                    "asn": 2, /* top */
                    "providers": []
                  }
                ]
                """);
        assertThat(TopologyFiles.readPolicies(file).getMemberPolicies())
                .map(Policy::asn)
                .containsExactly(1, 2);
    }

    @Test
    void readsMutualTransitAndPeeringFromAsRel() throws IOException {
        int large = (int) 4_200_000_000L;
        assertThat(readAsRel(AS_REL.getBytes(UTF_8)))
                .containsExactly(
                        new Policy(1, new int[] {2}, new int[0], new int[] {2}),
                        new Policy(2, new int[] {1}, new int[] {large}, new int[] {1}),
                        new Policy(large, new int[0], new int[] {2}, new int[0]));
    }

    @Test
    void encodingAndCompressionDoNotMatter() throws IOException {
        List<Policy> expected = readAsRel(AS_REL.getBytes(UTF_8));
        String edited = "\uFEFF" + AS_REL.replace("\n", " \r\n\r\n").replace("1|2|", "AS1 | as2 | ");
        assertThat(readAsRel(edited.getBytes(UTF_8))).isEqualTo(expected);
        assertThat(readAsRel(AS_REL.getBytes(UTF_16))).isEqualTo(expected);
        Path file = directory.resolve("compressed");
        for (boolean isGzip : new boolean[] {true, false}) {
            try (OutputStream raw = Files.newOutputStream(file);
                    OutputStream output = isGzip ? new GZIPOutputStream(raw) : new BZip2CompressorOutputStream(raw)) {
                output.write(AS_REL.getBytes(UTF_8));
            }
            byte[] compressed = Files.readAllBytes(file);
            assertThat(readAsRel(compressed)).isEqualTo(expected);
            assertThatThrownBy(() -> readAsRel(Arrays.copyOf(compressed, compressed.length - 12)))
                    .isInstanceOf(BadInputException.class);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            3|x|-1; 'x' is not an ASN
            3|4|1; relationship '1'
            3|4; '3|4' is not a link
            3|3|0; AS3 is linked to itself
            0|3|0; AS0 cannot have a link
            2|1|0; AS2 and AS1 have both a peering and a transit link
            """)
    void asRelErrorNamesLineAndValue(String line, String message) {
        assertThatThrownBy(() -> readAsRel(("1|2|-1\n\n" + line).getBytes(UTF_8)))
                .isInstanceOf(BadInputException.class)
                .hasMessageContainingAll("input", "line 3", message);
    }

    @Test
    void listsNonMembersAndDerivesOmittedCustomers() throws IOException {
        Topology topology = TopologyFiles.readPolicies(writeFile(POLICIES.getBytes(UTF_8)));
        assertThat(topology.getAsns()).containsExactly(1, 2, 3, 4, 5, 7, 9);
        assertThat(topology.getMemberIndices()).containsExactly(0, 1, 2);
        assertThat(topology.getPolicy(1).customers()).containsExactly(1, 5);
        assertThat(topology.getPolicy(2).customers()).containsExactly(7);
        assertThat(topology.getHostIndex(9, 2)).isEqualTo(-1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {"asn": 1, "providers": []}; AS1 already has a policy
            {"asn": 2, "providers": [2]}; AS2 lists itself
            {"asn": 2, "providers": [4294967296]}; 4294967296
            {"asn": 2}; providers is missing
            {"asn": 2, "providers": [], "member": "no"}; "no" is neither
            {"asn": 2, "providers": []}, {"asn": 3, "providers": []}; invalid JSON
            {"asn": 2, "providers": [1], "providers": []}; invalid JSON
            [2]; expected a JSON object
            """)
    void policiesErrorNamesLineAndValue(String line, String message) throws IOException {
        Path file = writeFile(("{\"asn\": 1, \"providers\": []}\n" + line).getBytes(UTF_8));
        assertThatThrownBy(() -> TopologyFiles.readPolicies(file))
                .isInstanceOf(BadInputException.class)
                .hasMessageContainingAll("input", "line 2", message);
    }

    @Test
    void rejectsFileWithoutMembers() {
        assertThatThrownBy(() -> readAsRel(new byte[0])).hasMessageContaining("no member network");
    }

    @Test
    void writtenFilesRestoreTheTopology() throws IOException {
        Path file = directory.resolve("output");
        Topology generated = TopologyGenerator.generate(300, 1);
        TopologyFiles.writeAsRel(generated, file);
        assertThat(TopologyFiles.readAsRel(file).getMemberPolicies()).isEqualTo(generated.getMemberPolicies());

        Topology partial = TopologyFiles.readPolicies(writeFile(POLICIES.getBytes(UTF_8)));
        TopologyFiles.writePolicies(partial, file);
        assertThat(TopologyFiles.readPolicies(file)).usingRecursiveComparison().isEqualTo(partial);
    }

    @Test
    void mutatedFilesAreReadOrRejectedAsBadInput() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        int rejectedCount = 0;
        for (int round = 0; round < 2_000; round++) {
            boolean isAsRel = round % 2 == 0;
            byte[] content = (isAsRel ? AS_REL : POLICIES).getBytes(UTF_8);
            for (int count = random.nextInt(3); count >= 0; count--) {
                content[random.nextInt(content.length)] =
                        random.nextBoolean() ? (byte) random.nextInt() : content[random.nextInt(content.length)];
            }
            Path file = writeFile(content);
            try {
                Topology topology = isAsRel ? TopologyFiles.readAsRel(file) : TopologyFiles.readPolicies(file);
                assertThat(topology.getMemberCount()).isPositive();
            } catch (BadInputException e) {
                assertThat(e).hasMessageContaining(file.toString());
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(100, 1_950);
    }
}
