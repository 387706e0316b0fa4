/**
 * A node's view of the cluster: its copy of the map, who leads each group, and how to ask a group
 * something. A {@link io.tenure.cluster.Layout} is immutable; everything else stays on one loop.
 */
package io.tenure.cluster;
