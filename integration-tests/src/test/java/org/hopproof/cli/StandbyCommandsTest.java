package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.http.api.HttpSettings;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.net.Address;
import org.hopproof.net.FileTrees;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** An operator adds, uses, removes and moves the hosts of a network. */
@Execution(ExecutionMode.CONCURRENT)
class StandbyCommandsTest extends OperatorTestBase {
    @Test
    void addsUsesAndRemovesAStandby() throws Exception {
        String firstAddress = takeAddress();
        String secondAddress = takeAddress();
        run("standby add --config @first/node.toml --output @invitation --address " + secondAddress
                + " --local-address " + firstAddress);
        run("standby join --input @invitation --directory @second" + takeListenOptions());
        startHosts("second");
        for (String host : List.of("first", "second")) {
            Polling.waitUntil("both hosts in the status", TIMEOUT, () -> {
                String status = runAt(host, "status");
                return status.contains(firstAddress) && status.contains(secondAddress);
            });
        }
        assertThat(runAt("second", "policy add --provider 64502")).contains("epoch 2");
        assertPolicy("first", "[64501,64502]", "[]");

        stopDaemons("first");
        assertThat(runAt("second", "policy add --provider 64503")).contains("epoch 3");
        runAt("second", "budget block 64510");
        FileTrees.delete(root.resolve("first/data"));
        startHosts("first");
        assertPolicy("first", "[64501,64502,64503]", "[]");
        assertThat(runAt("first", "budget show")).contains("AS64510");

        run("standby remove --config @second/node.toml --address " + firstAddress);
        Polling.waitUntil("the removed host to say so", TIMEOUT, () -> {
            CommandOutput status = tryRunAt("first", "status");
            return status.status() == 1 && (status.out() + status.err()).contains("list");
        });
        Polling.waitUntil(
                "the other host to omit it",
                TIMEOUT,
                () -> !runAt("second", "status").contains(firstAddress));
    }

    @Test
    void concurrentChangesAtThreeHostsAllSucceedInOneOrder() throws Exception {
        addStandby("first", "second");
        addStandby("second", "third");
        List<String> hosts = List.of("first", "second", "third");

        List<CompletableFuture<CommandOutput>> changes = IntStream.range(0, 9)
                .mapToObj(index -> submitAt(hosts.get(index % 3), "policy add --customer " + (100_000 + index)))
                .toList();

        assertThat(changes)
                .allSatisfy(change -> assertThat(change.join().status())
                        .as(change.join().err())
                        .isZero());
        var history = readJson("first", "policy history");
        assertThat(history.get("versions").get(0).get("customers")).hasSize(9);
        assertThat(readJson("second", "policy history")).isEqualTo(history);
        assertThat(readJson("third", "policy history")).isEqualTo(history);
    }

    @Test
    void originalSaysMovedOnceARestoredCopyHasStartedElsewhere() throws Exception {
        saveBackup("first");
        run("restore --config @copy/node.toml --input @backup --passphrase-file @passphrase");
        NodeConfig config = NodeConfig.load(root.resolve("copy/node.toml"));
        config.peerListen = Address.parse(takeAddress());
        config.streamListen = Address.parse(takeAddress());
        config.http = HttpSettings.of(Address.parse(takeAddress()));
        config.save(root.resolve("copy/node.toml"));

        startDaemon("copy");
        waitForState("first", "moved");

        stopDaemons("copy", "first");
        startHosts("first");
    }

    @Test
    void backupRestoresToReadyWithALaterChange() throws Exception {
        run("backup --config @first/node.toml --output @backup");
        Files.move(root.resolve("first/backup.passphrase"), root.resolve("passphrase"));
        runAt("first", "policy add --provider 64502");
        stopDaemons("first");

        restoreBackup("first");
        startHosts("first");

        assertPolicy("first", "[64501,64502]", "[]");
    }
}
