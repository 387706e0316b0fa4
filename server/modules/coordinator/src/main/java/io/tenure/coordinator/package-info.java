/**
 * The cluster map: which nodes there are, where each group's replicas live, and which hosts serve
 * each shard. No request and no failover waits for it. Runs on its group's loop.
 */
package io.tenure.coordinator;
