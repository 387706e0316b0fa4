/**
 * The replicas' logs on disk. One {@link io.tenure.raft.log.NodeLog} takes the syncs of all of a
 * node's replicas, and each replica's own files get the same entries a moment later.
 */
package io.tenure.raft.log;
