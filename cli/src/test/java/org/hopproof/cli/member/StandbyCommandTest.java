package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.hopproof.prover.Prover;
import org.junit.jupiter.api.Test;

class StandbyCommandTest extends MemberTestBase {
    private static final String ADD = "standby add --config @first/node.toml --output @invitation --address ";
    private static final String JOIN = "standby join --input @invitation --directory ";

    @Test
    void refusesAListedAddressAndAFourthHost() throws IOException {
        addStandby("second");
        assertThat(runWithStatus(2, ADD + "second.example.net:8475")).contains("a host of the network already");
        addStandby("third");
        assertThat(runWithStatus(2, ADD + "fourth.example.net:8475")).contains("limit of 3 hosts");

        assertThat(getPath("invitation")).doesNotExist();
        assertThat(new PendingFile(getPath("invitation")).exists()).isFalse();
        assertThat(listHosts(startNode("first"))).hasSize(3);
    }

    @Test
    void invitationWorksOnceAndItsHostIsNamedByItsAddress() throws IOException {
        Prover first = startNode("first");
        run(ADD + "second.example.net:8475 --local-address first.example.net:8475");
        first.syncNow().join();
        assertThat(run("status --wait 60 --profile @first/operator.toml"))
                .contains("second.example.net:8475 has not started yet", "first.example.net:8475 (this host)");

        run(JOIN + "@second" + createListenOptions());
        assertThat(runWithStatus(1, JOIN + "@third")).contains("it was used or removed");
        assertThat(runWithStatus(2, JOIN + "@second")).contains("already exists");

        Prover second = startNode("second");
        assertProfilesWork("second", second);
        String remove = "standby remove --config @first/node.toml --address ";
        assertThat(runWithStatus(2, remove + "first.example.net:8475")).contains("is this host");
        assertThat(runWithStatus(2, remove + "third.example.net:8475")).contains("not one of the hosts");
        run(remove + "second.example.net:8475");
        assertThat(listHosts(first)).containsExactly(loadFingerprint("first"));
        waitUntil(() -> !second.isServing());
    }

    @Test
    void addAndJoinCanBeRepeatedAfterAnInterruptionThatFollowsTheirWrite() throws IOException {
        String add = ADD + "second.example.net:8475";
        run(add);
        Files.move(getPath("invitation"), new PendingFile(getPath("invitation")).getPath());
        run(add);

        String join = JOIN + "@second" + createListenOptions();
        run(join);
        Files.move(getPath("second/access.json"), new PendingFile(getPath("second/access.json")).getPath());
        run(join);

        assertThat(listHosts(startNode("second"))).containsExactly(loadFingerprint("first"), loadFingerprint("second"));
    }

    @Test
    void namesAMissingOutputDirectory() {
        for (String command : List.of("standby add --address second.example.net:8475", "recovery-key create")) {
            assertThat(runWithStatus(2, command + " --config @first/node.toml --output @missing/file"))
                    .contains("missing does not exist");
        }
    }

    @Test
    void refusesAnInvitationOfAnEarlierVersion() throws IOException {
        Files.writeString(getPath("invitation"), "{\"version\": 1, \"asn\": 64500, \"rejoin\": {}}");

        assertThat(runWithStatus(2, JOIN + "@second")).contains("run 'hopproof standby add' again");
        assertThat(getPath("second")).doesNotExist();
    }
}
