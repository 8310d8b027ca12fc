package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.hopproof.core.policy.Policy;
import org.hopproof.formats.text.PolicyFile;
import org.junit.jupiter.api.Test;

class StoredPolicyCommandTest extends MemberTestBase {
    @Test
    void printsAFileThatIsMarkedAsOldAndReadsBack() throws IOException {
        assertStoredPolicy(POLICY);

        Policy changed = new Policy(ASN, new int[] {64501}, new int[] {64502}, new int[] {-2});
        startNode("first").setPolicy(changed).join();
        stopLog();
        assertStoredPolicy(changed);

        stopNodes();
        assertStoredPolicy(changed);
    }

    private void assertStoredPolicy(Policy expected) throws IOException {
        String text = run("policy show-stored --config @first/node.toml");
        assertThat(text).startsWith("# This policy MAY BE OUTDATED");
        assertThat(PolicyFile.parse(text, ASN).apply(new Policy(ASN, new int[0], new int[0], new int[0])))
                .isEqualTo(expected);
    }
}
