package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.state.AccessFile;
import org.hopproof.prover.state.States;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.Access;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded sequences of rotations, removals, readmissions and repeated restores bring back no secret that has ended. */
class RandomRecoveryTest extends MemberTestBase {
    private static final int STEP_COUNT = 14;
    private static final String FEDERATION = " --federation @log/federation.toml ";

    /** The directories of the listed hosts. */
    private final List<String> hosts = new ArrayList<>(List.of("first"));

    /** Each host has a backup, which is named after it. */
    private final List<String> backups = new ArrayList<>();

    private final List<Path> admissions = new ArrayList<>();
    private final List<Fingerprint> removedKeys = new ArrayList<>();
    private final List<String> replacedCredentials = new ArrayList<>();
    private final List<String> steps = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void endedSecretsStayEnded(int seed) throws IOException {
        Random random = new Random(seed);
        Files.move(getPath("first/recovery.key"), getPath("recovery.key"));
        Files.writeString(getPath("passphrase"), "passphrase");
        saveAdmission("first");
        rotateKeys("first");
        saveHostBackup("first");
        for (int step = 0; step < STEP_COUNT; step++) {
            String host = pickOne(random, hosts);
            switch (random.nextInt(6)) {
                case 0 -> rotateKeys(host);
                case 1 -> rotateCredential(host);
                case 2 -> readmitNetwork(pickOne(random, admissions));
                case 3 -> removeOtherHost(host, pickOne(random, hosts));
                default -> restoreBackup(pickOne(random, backups), "host" + step, random);
            }

            NetworkState record = readRecord();
            assertThat(States.listHosts(record)).as(steps.toString()).noneMatch(removedKeys::contains);
            assertThat(replacedCredentials)
                    .as(steps.toString())
                    .allMatch(credential -> States.authenticate(record, credential) == null);
        }
    }

    private static <T> T pickOne(Random random, List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    private void runStep(String command) {
        steps.add(command);
        run(command);
    }

    private NetworkState readRecord() throws IOException {
        AccessFile key = AccessFile.load(getPath("recovery.key"));
        try (RecordSession session = RecordSession.open(loadFiles("first"), key.deriveIdentity(), key.listOrigins())) {
            NetworkState record = session.findRecord(ASN);
            assertThat(record).as(steps.toString()).isNotNull();
            return record;
        }
    }

    private void saveAdmission(String host) throws IOException {
        admissions.add(Files.copy(getPath(host + "/admission.json"), getPath("admission" + admissions.size())));
    }

    private void saveHostBackup(String host) {
        runStep("backup --config @" + host + "/node.toml --passphrase-file @passphrase --output @" + host + ".backup");
        backups.add(host);
    }

    private void rotateKeys(String host) throws IOException {
        runStep("rotate keys --config @" + host + "/node.toml");
        saveAdmission(host);
    }

    private void rotateCredential(String host) throws IOException {
        replacedCredentials.add(readCredential(host, Access.OPERATOR));
        runStep("rotate credential operator --config @" + host + "/node.toml");
    }

    private void readmitNetwork(Path admission) throws IOException {
        runStep("federation revoke" + FEDERATION + "4200000000");
        Files.copy(admission, getPath("request"), StandardCopyOption.REPLACE_EXISTING);
        steps.add("admit " + admission.getFileName());
        tryRun("federation admit" + FEDERATION + "@request");
        runStep("federation admit" + FEDERATION + "@admission" + (admissions.size() - 1));
    }

    private void removeOtherHost(String host, String other) throws IOException {
        Fingerprint removed = loadFingerprint(other);
        if (!host.equals(other)) {
            runStep("standby remove --config @" + host + "/node.toml --fingerprint " + removed);
            removedKeys.add(removed);
            hosts.remove(other);
        }
    }

    /** A first attempt without the recovery key may fail, or leave the backup's key. */
    private void restoreBackup(String backup, String host, Random random) throws IOException {
        String command =
                "restore --config @" + host + "/node.toml --passphrase-file @passphrase --input @" + backup + ".backup";
        if (random.nextInt(4) > 0) {
            steps.add(command);
            tryRun(command);
        }
        boolean isMove = hosts.contains(backup) || hosts.size() == 3 || random.nextBoolean();
        runStep(command + " --recovery-key @recovery.key" + (isMove ? " --move" : ""));
        if (isMove) {
            for (String dropped : hosts) {
                removedKeys.add(loadFingerprint(dropped));
            }
            hosts.clear();
        }
        hosts.add(host);
        saveHostBackup(host);
    }
}
