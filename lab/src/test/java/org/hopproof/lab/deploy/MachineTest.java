package org.hopproof.lab.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.lab.cluster.ProcessKind.HOST;
import static org.hopproof.lab.cluster.ProcessKind.LOG;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.hopproof.core.BadInputException;
import org.hopproof.net.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MachineTest {
    private static final String LIST =
            "\uFEFF# machines\r\nalpha.example\r\n\r\n192.0.2.7:9000\tlog # rack 2\r\n[2001:db8::1] HOST, log\r\n";

    @TempDir
    Path directory;

    @Test
    void readsAddressesAndRolesAsAnEditorSavesThem() throws IOException {
        assertThat(readList(LIST.getBytes(StandardCharsets.UTF_8)))
                .containsExactly(
                        new Machine("alpha.example", new Address("alpha.example", 8471), List.of(HOST), ""),
                        new Machine("192.0.2.7:9000", new Address("192.0.2.7", 9000), List.of(LOG), ""),
                        new Machine("[2001:db8::1]", new Address("2001:db8::1", 8471), List.of(HOST, LOG), ""));
    }

    @ParameterizedTest
    @CsvSource({"alpha:8473, shares a port", "beta replica, 'replica'", "beta:65534, beta:65534", "be/ta, be/ta"})
    void badLineIsNamedWithItsValue(String line, String expectedMessage) {
        assertThatThrownBy(() -> readList(("alpha\n" + line).getBytes(StandardCharsets.UTF_8)))
                .isInstanceOf(BadInputException.class)
                .hasMessageContainingAll("machines.txt", "line 2", expectedMessage);
    }

    @Test
    void mutatedListIsReadOrRejectedAsBadInput() throws IOException {
        Random random = new Random(1);
        int rejectedCount = 0;
        for (int round = 0; round < 1000; round++) {
            byte[] content = LIST.getBytes(StandardCharsets.UTF_8);
            for (int count = 0; count < 3; count++) {
                content[random.nextInt(content.length)] = (byte) random.nextInt(256);
            }
            try {
                assertThat(readList(content)).isNotEmpty();
            } catch (BadInputException e) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(1, 999);
    }

    private List<Machine> readList(byte[] content) throws IOException {
        return Machine.readList(Files.write(directory.resolve("machines.txt"), content));
    }

    @ParameterizedTest
    @ValueSource(strings = {"Hostname", "\"IP address\";\"Role\"", "Machines:", "host,roles"})
    void skipsATitleRow(String title, @TempDir Path listDirectory) throws IOException {
        Path file = Files.writeString(listDirectory.resolve("machines"), title + "\nhost1;log\n[2001:db8::1]\n");
        assertThat(Machine.readList(file)).map(Machine::id).containsExactly("host1", "[2001:db8::1]");
    }

    @Test
    void asksForBracketsAroundAnIpv6Address(@TempDir Path listDirectory) throws IOException {
        Path file = Files.writeString(listDirectory.resolve("machines"), "2001:db8::a\n");
        assertThatThrownBy(() -> Machine.readList(file)).hasMessageContainingAll("'2001:db8::a'", "in brackets");
    }
}
