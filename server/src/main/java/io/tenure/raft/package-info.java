/**
 * A node's replicas: JRaft on our transport, with plain files for the log, RocksDB for the table,
 * and the gate that keeps an old or empty disk from voting. No other package knows JRaft.
 *
 * <p>{@link io.tenure.raft.Replicas} is the way in, and any thread may call it. Each replica has
 * two loops. Its <em>raft loop</em> opens and closes it, takes its Raft messages and runs the gate,
 * elections and hand-overs. Its <em>machine loop</em> runs the machine's messages and timers, under
 * a lock that it shares with JRaft's apply thread.
 */
package io.tenure.raft;
