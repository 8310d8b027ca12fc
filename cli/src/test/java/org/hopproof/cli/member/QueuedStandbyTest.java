package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class QueuedStandbyTest extends MemberTestBase {
    @Test
    void refusesTheAddressOfAStandbyThatIsStillQueued() {
        addStandby("first.invitation");

        assertThatThrownBy(() -> addStandby("second.invitation"))
                .hasMessageContaining("is a host of the network already");
    }

    private void addStandby(String invitationName) {
        runCommand(
                new StandbyCommand(),
                "add",
                "--config",
                getConfig(nodeDirectory),
                "--local-address",
                "192.0.2.1:8475",
                "--address",
                "192.0.2.2:8475",
                "--output",
                root.resolve(invitationName));
    }
}
