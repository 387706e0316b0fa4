package io.tenure.torture.fault;

import io.tenure.torture.cluster.Node;
import java.util.List;

/**
 * A fault that has begun, and lasts until it is undone.
 *
 * @param victims the nodes whose own clients are promised nothing
 * @param promised whether P5 applies to everyone else: it does when nodes crash, freeze or vanish,
 *     and under a cut that a third node can bridge
 * @param leastMillis how long it lasts even if service is back sooner
 */
record Trouble(List<Node> victims, boolean promised, int leastMillis, Runnable undo) {}
