package org.hopproof.prover.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.state.proto.EnforcementSettings;
import org.hopproof.prover.state.proto.EnforcementSettings.Mode;
import org.hopproof.prover.state.proto.NetworkState;
import org.junit.jupiter.api.Test;

class SettingsImportTest {
    private static final int ASN = 64500;
    private static final List<Fingerprint> STANDBYS =
            List.of(new Fingerprint("a".repeat(64)), new Fingerprint("b".repeat(64)));

    private static OldSettings createSettings(Map<String, OldSettings.Entry> entries) {
        return new OldSettings(2, Map.of((long) ASN, entries), 0, null, null);
    }

    /** Each change reaches a random, nonempty subset of three hosts. */
    @Test
    void importOfAllHostsEqualsTheChangesInTheirOrder() {
        Directory directory = new InMemoryLog().getDirectory();
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            List<Map<String, OldSettings.Entry>> hosts = List.of(new HashMap<>(), new HashMap<>(), new HashMap<>());
            EnforcementSettings.Builder expected = EnforcementSettings.newBuilder();
            for (int millis = 1; millis <= 8; millis++) {
                Mode mode = random.nextBoolean() ? Mode.ENFORCE : Mode.REPORT_ONLY;
                OldSettings.Entry entry =
                        new OldSettings.Entry(millis, mode == Mode.ENFORCE ? "enforce" : "report_only");
                String router = "192.0.2." + random.nextInt(3);
                List<String> keys = new ArrayList<>();
                if (random.nextInt(3) == 0) {
                    expected.setMode(mode).clearRouterModes();
                    keys.add("enforcement/mode");
                } else {
                    expected.putRouterModes(router, mode);
                    keys.add("enforcement/router-mode/" + router);
                    keys.add("enforcement/router-mode-ordered/" + router);
                }
                int hostMask = 1 + random.nextInt(7);
                for (int index = 0; index < hosts.size(); index++) {
                    for (String key : (hostMask >> index & 1) == 0 ? List.<String>of() : keys) {
                        hosts.get(index).put(key, entry);
                    }
                }
            }

            NetworkState state = SettingsImport.importSettings(
                    NetworkState.newBuilder().setAsn(ASN).build(),
                    createSettings(hosts.get(0)),
                    List.of(),
                    STANDBYS,
                    directory,
                    warning -> {});
            for (int index = 0; index < STANDBYS.size(); index++) {
                state = SettingsImport.enrollSettings(
                        state, createSettings(hosts.get(index + 1)), STANDBYS.get(index), warning -> {});
            }

            assertThat(state.getEnforcement()).as("seed " + seed).isEqualTo(expected.build());
        }
    }
}
