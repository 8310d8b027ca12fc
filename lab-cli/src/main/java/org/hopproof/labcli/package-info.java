/**
 * The commands of the lab, which {@code cli} finds with {@code ServiceLoader}.
 *
 * <ul>
 *   <li>{@code DemoCommand} and {@code LabCommand} run a federation on one machine, and {@code DeployCommand} on
 *       many.
 *   <li>{@code BenchCommand} has the scenarios.
 * </ul>
 *
 * <p>A command blocks the thread that calls it.
 */
package org.hopproof.labcli;
