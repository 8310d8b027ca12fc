package org.hopproof.leaks;

import java.time.Duration;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.HttpClientBuilder;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.core5.util.Timeout;

/** Clients for URLs in the configuration. Unlike the JDK's, they try every address of a name. */
public final class OutboundHttp {
    private OutboundHttp() {}

    /**
     * Returns the builder of a client for one request, which neither retries nor decompresses.
     *
     * @param timeout the longest wait for each connection attempt, and for each read
     */
    public static HttpClientBuilder createBuilder(Duration timeout) {
        ConnectionConfig timeouts = ConnectionConfig.custom()
                .setConnectTimeout(Timeout.of(timeout))
                .setSocketTimeout(Timeout.of(timeout))
                .build();
        return HttpClientBuilder.create()
                .useSystemProperties()
                .setConnectionManager(PoolingHttpClientConnectionManagerBuilder.create()
                        .useSystemProperties()
                        .setDefaultConnectionConfig(timeouts)
                        .build())
                .disableAutomaticRetries()
                .disableContentCompression();
    }
}
