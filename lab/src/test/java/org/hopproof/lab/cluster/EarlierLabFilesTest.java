package org.hopproof.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hopproof.net.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files that a lab of 0.4.0 has written. */
class EarlierLabFilesTest {
    @Test
    void hostSpecOpens() throws IOException {
        String text = """
                {"name":"host-0","peer_address":"127.0.0.1:15777","stream_address":"127.0.0.1:15778",
                 "http_address":"127.0.0.1:15779","replication_address":"127.0.0.1:15780","fingerprint":"%s",
                 "asns":[32518],"secret":"AAAA","standby_count":1,
                 "standby_hosts":[{"name":"host-1","stream_address":"127.0.0.1:15782","http_address":"127.0.0.1:15783",
                                   "replication_address":"127.0.0.1:15784","fingerprint":"%s"}],
                 "is_initially_sealing":true}
                """.formatted("a".repeat(64), "b".repeat(64));

        assertThat(Json.MAPPER.readValue(text, HostSpec.class).listHosts(32518))
                .extracting(HostSpec.Endpoint::name)
                .containsExactly("host-0", "host-1");
    }

    @Test
    void reportShowsAReadyProcess(@TempDir Path directory) throws IOException {
        LabFiles files = LabFiles.of(directory);
        files.createControlDirectory();
        Files.writeString(files.getControlDirectory().resolve("host-0.report.json"), """
                {"process":{"pid":2173,"start_ticks":207465,"boot_id":"boot"},"ready":true,"leader_term":0,
                 "committed_count":5,"connected_host_count":2,"connected_relay_count":1,"bundle_count":0,
                 "fill_millis":0,"fault_generation":0,"counters":{}}
                """);

        assertThat(files.readReport("host-0").map(LabFiles.Report::ready)).contains(true);
    }
}
