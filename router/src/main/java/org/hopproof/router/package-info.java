/**
 * Sessions with routers over BGP, BMP and RTR, and the routers' filter languages.
 *
 * <ul>
 *   <li>{@code RouterConnection} applies a router's messages to a {@code RouteStore}.
 *   <li>{@code Enforcement} applies a network's settings to its rejections.
 *   <li>{@code FactTable} turns the current leaks into an import filter.
 * </ul>
 *
 * <p>A BGP or BMP session is confined to its {@code RouterLoop}, which passes paths to the verifier's event loops.
 */
package org.hopproof.router;
