package org.hopproof.cli.operator;

import java.io.IOException;
import java.io.PrintWriter;
import org.hopproof.http.api.ApiClient;

/** Warns the operator that an acknowledged change has not reached every host of the network. */
final class ReplicationWarning {
    static final String TEXT =
            "warning: the change is in effect but not replicated; another host of the network gets it once it is reachable";

    private ReplicationWarning() {}

    static void printIfNotReplicated(ApiClient client, PrintWriter output) throws IOException {
        if (!client.getNetworkStatus().replicated()) {
            output.println(TEXT);
        }
    }
}
