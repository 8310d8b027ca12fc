/**
 * The HTTP API, which docs/reference/http-api.md specifies, and the web page.
 *
 * <ul>
 *   <li>{@code HttpServer} serves both, with one endpoint class for each resource.
 *   <li>{@code ApiClient} is the blocking client of the commands.
 * </ul>
 *
 * <p>The server has its own threads, so that TLS, JSON and slow clients take no time from verdicts.
 */
package org.hopproof.http;
