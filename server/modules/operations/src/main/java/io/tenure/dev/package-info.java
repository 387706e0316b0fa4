/**
 * {@code ./tenure dev}: a whole cluster on one machine, each node its own JVM. It knows the nodes
 * only as an operator does, by their flags and {@code /readyz}. The main thread starts and watches
 * them; the shutdown hook stops them, and the two meet only in {@link io.tenure.dev.NodeProcesses}.
 */
package io.tenure.dev;
