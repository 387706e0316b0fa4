/**
 * A cluster of simulated nodes, as an operator sees it. Each is started through the server's own
 * {@code main} with ordinary flags, has a real data folder, and is asked things over HTTP.
 */
package io.tenure.schedules.cluster;
