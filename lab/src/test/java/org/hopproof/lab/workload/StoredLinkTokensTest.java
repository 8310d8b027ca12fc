package org.hopproof.lab.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hopproof.lab.cluster.ExampleTopology.LEFT_TRANSIT;
import static org.hopproof.lab.cluster.ExampleTopology.MULTIHOMED;
import static org.hopproof.lab.cluster.ExampleTopology.NON_MEMBER;
import static org.hopproof.lab.cluster.ExampleTopology.ORIGIN;
import static org.hopproof.lab.cluster.ExampleTopology.RIGHT_TRANSIT;
import static org.hopproof.lab.cluster.ExampleTopology.VERIFIER;

import com.fasterxml.jackson.databind.JsonNode;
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
import org.hopproof.lab.cluster.LinkToken;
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
            new ApiClient(lab.getProfile(MULTIHOMED)).post("sealing/disable", Map.of(), JsonNode.class);
            lab.kill(lab.getHostName(ORIGIN));
            LinkTokenSource source = new StoredLinkTokens(lab, Map.of(VERIFIER, Set.of(LEFT_TRANSIT)));

            assertThat(source.findLinkToken(ORIGIN, LEFT_TRANSIT)).isEqualTo(lab.findLinkToken(ORIGIN, LEFT_TRANSIT));
            assertThat(source.findLinkToken(ORIGIN, VERIFIER)).isEqualTo(lab.findLinkToken(ORIGIN, VERIFIER));
            assertThat(source.findLinkToken(VERIFIER, LEFT_TRANSIT)).isNotEqualTo(LinkToken.NONE);
            assertThat(source.findLinkToken(VERIFIER, ORIGIN)).isEqualTo(LinkToken.NONE);
            assertThat(source.findLinkToken(NON_MEMBER, LEFT_TRANSIT)).isEqualTo(LinkToken.NONE);

            LinkToken initialToken = lab.findLinkToken(MULTIHOMED, LEFT_TRANSIT);
            assertThat(initialToken.secondHalf()).isNotZero();
            assertThat(source.findLinkToken(MULTIHOMED, LEFT_TRANSIT))
                    .isEqualTo(new LinkToken(initialToken.firstHalf(), 0));

            // The hop between the two transit networks is no link.
            Update update = Update.of(Role.PROVIDER, RIGHT_TRANSIT, LEFT_TRANSIT, ORIGIN, ORIGIN);
            source.attachTokens(VERIFIER, update);
            assertThat(IntStream.range(0, update.communityCount).map(index -> update.communities[3 * index]))
                    .containsExactly(
                            RIGHT_TRANSIT,
                            RIGHT_TRANSIT,
                            VERIFIER,
                            VERIFIER,
                            ORIGIN,
                            ORIGIN,
                            LEFT_TRANSIT,
                            LEFT_TRANSIT);
        }
    }
}
