package org.hopproof.lab.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.lab.cluster.ExampleTopology.LEFT_TRANSIT;
import static org.hopproof.lab.cluster.ExampleTopology.NON_MEMBER;
import static org.hopproof.lab.cluster.ExampleTopology.ORIGIN;
import static org.hopproof.lab.cluster.ExampleTopology.RIGHT_TRANSIT;
import static org.hopproof.lab.cluster.ExampleTopology.VERIFIER;

import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.ExampleTopology;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class StoredLinkTokensTest {
    @Test
    void givesTokensOfCurrentLinksOnlyEvenWhileTheHostIsDown() throws IOException {
        LabOptions options = LabOptions.createLightweight();
        options.hostCount = 1;
        try (Lab lab = Lab.createTemporary(ExampleTopology.create(), options)) {
            new ApiClient(lab.getProfile(ORIGIN)).changePolicy(new PolicyChange().add(PolicyList.PEERS, VERIFIER));
            lab.kill(lab.getHostName(ORIGIN));
            LinkTokenSource source = new StoredLinkTokens(lab, Map.of(VERIFIER, Set.of(LEFT_TRANSIT)));

            assertThat(source.getLinkToken(ORIGIN, LEFT_TRANSIT)).isEqualTo(lab.getLinkToken(ORIGIN, LEFT_TRANSIT));
            assertThat(source.getLinkToken(ORIGIN, VERIFIER)).isEqualTo(lab.getLinkToken(ORIGIN, VERIFIER));
            assertThat(source.getLinkToken(VERIFIER, LEFT_TRANSIT)).isNotZero();
            assertThat(source.getLinkToken(VERIFIER, ORIGIN)).isZero();
            assertThat(source.getLinkToken(NON_MEMBER, LEFT_TRANSIT)).isZero();

            // The hop between the two transit networks is no link.
            Update update = Update.of(Role.PROVIDER, RIGHT_TRANSIT, LEFT_TRANSIT, ORIGIN, ORIGIN);
            source.attachTokens(VERIFIER, update);
            assertThat(IntStream.range(0, update.communityCount).map(index -> update.communities[3 * index]))
                    .containsExactly(RIGHT_TRANSIT, VERIFIER, ORIGIN, LEFT_TRANSIT);
        }
    }
}
