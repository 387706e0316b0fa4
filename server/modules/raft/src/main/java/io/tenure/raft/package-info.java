/**
 * A node's replicas: Raft on our transport, with plain files for the log, RocksDB for the table,
 * and the gate that keeps an old or empty disk from voting.
 *
 * <p>{@link io.tenure.raft.Replicas} is the way in, and any thread may call it. All replicas share
 * the node's <em>raft loop</em>, which takes their messages and runs their gates, elections and
 * logs. Each has a <em>machine loop</em> of its own, for the machine's entries, messages and
 * timers. Those loops share threads.
 */
package io.tenure.raft;
