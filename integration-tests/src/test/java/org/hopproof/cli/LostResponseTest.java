package org.hopproof.cli;

import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Commands whose write removes their own key, so that the log refuses the repetition of a write whose response is lost. */
class LostResponseTest extends OperatorTestBase {
    private void runWithLostResponse(String command) throws Exception {
        CompletableFuture<Void> delayedWrite = proxy.delayWrites();
        CompletableFuture<String> result =
                CompletableFuture.supplyAsync(() -> run(command), task -> new Thread(task).start());
        delayedWrite.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        proxy.forwardNewWrites();
        proxy.releaseWrites();
        result.get();
    }

    @Test
    void joinSucceeds() throws Exception {
        run("standby add --config @first/node.toml --output @invitation --address " + takeAddress());

        runWithLostResponse("standby join --input @invitation --directory @second" + takeListenOptions());

        startHosts("second");
        assertPolicy("second", "[64501]", "[]");
    }

    @Test
    void moveSucceeds() throws Exception {
        stopDaemons("first");
        Files.delete(root.resolve("first/recovery.key"));

        runWithLostResponse("move --config @first/node.toml");

        startHosts("first");
        assertPolicy("first", "[64501]", "[]");
    }
}
