package org.hopproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Optional;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.net.FileTrees;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The hosts of AS64500 have one privacy budget. Two other members ask them without link tokens. */
@Execution(ExecutionMode.CONCURRENT)
class SharedLedgerTest extends OperatorTestBase {
    private static final int FIRST_SUBJECT = 100_000;
    private static final int GUESSES_PER_CHARGE = 4;
    private static final String ANSWERED = "answered";

    private String standbyAddress;

    @BeforeEach
    void addStandbyAndQuerier() throws IOException {
        standbyAddress = addStandby("first", "second");
        addMember("querier", 64510, "none");
    }

    /** Returns {@link #ANSWERED} if AS64500 answers about {@code subject}, and otherwise the result's reason. */
    private String askQuestion(String querier, int subject) throws IOException {
        var result = readJson(querier, "verify --role observer " + subject + " 64500");
        return result.findValuesAsText("asn").contains("64500")
                ? ANSWERED
                : result.get("reason").asText();
    }

    /** Repeats the question until a host answers or refuses it. */
    private boolean waitForReply(String querier, int subject) throws IOException {
        return Polling.waitForValue(
                "a reply about AS" + subject, TIMEOUT, () -> switch (askQuestion(querier, subject)) {
                    case ANSWERED -> Optional.of(true);
                    case "budget_exceeded" -> Optional.of(false);
                    default -> Optional.<Boolean>empty();
                });
    }

    private int readBudget(String host, String field) throws IOException {
        return readJson(host, "budget show").get(field).asInt();
    }

    @Test
    void oneQuerierClosesNoHostAfterAReplacement() throws Exception {
        stopDaemons("second");
        run("standby remove --config @first/node.toml --address " + standbyAddress);
        addStandby("first", "third");
        addMember("other", 64511, "none");
        stopDaemons("third");

        int subject = FIRST_SUBJECT;
        while (waitForReply("querier", subject)) {
            subject++;
        }

        assertThat(waitForReply("other", subject)).isTrue();
        startHosts("third");
        stopDaemons("first");
        assertThat(waitForReply("other", 64501)).isTrue();
        assertThat(waitForReply("querier", subject + 1)).isFalse();
    }

    @Test
    void rollbackOfTheLogRefundsNoCharge() throws Exception {
        saveDisk(LOG);
        stopDaemons("first");
        int subject = FIRST_SUBJECT;
        while (waitForReply("querier", subject)) {
            subject++;
        }
        int spentCount = readBudget("second", "spent_guess_count");
        assertThat(spentCount).isPositive();

        rollBackLog();
        startHosts("second", "first", "querier");
        stopDaemons("second");

        assertThat(readBudget("first", "spent_guess_count")).isEqualTo(spentCount);
        assertThat(waitForReply("querier", subject)).isFalse();
    }

    @Test
    void neighborThatBothHostsDiscloseCountsOnce() throws Exception {
        runAt("first", "policy add --provider 64502");
        runAt("first", "budget set --disclosure-limit 3");
        addMember("other", 64511, "none");
        stopDaemons("second");
        assertThat(waitForReply("querier", 64501)).isTrue();
        startHosts("second");
        stopDaemons("first");
        assertThat(waitForReply("other", 64501)).isTrue();

        assertThat(readBudget("second", "disclosed_count")).isOne();
        assertThat(waitForReply("other", 64502)).isTrue();
    }

    @Test
    void questionThatIsRepeatedDuringALostWriteIsChargedOnce() throws Exception {
        stopDaemons("second");
        var delayedCharge = proxy.delayWrites();
        int subject = FIRST_SUBJECT;
        while (!delayedCharge.isDone()) {
            subject += askQuestion("querier", subject).equals(ANSWERED) ? 1 : 0;
        }
        stopDaemons("first");
        FileTrees.delete(root.resolve("first/data"));
        proxy.forwardNewWrites();
        startHosts("second");

        assertThat(waitForReply("querier", subject)).isTrue();
        proxy.releaseWrites().join();
        startHosts("first");

        assertThat(readBudget("first", "spent_guess_count")).isEqualTo(GUESSES_PER_CHARGE);
        assertThat(readBudget("second", "spent_guess_count")).isEqualTo(GUESSES_PER_CHARGE);
    }
}
