package io.tenure.raft.jraft;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import io.tenure.raft.Proposals;
import java.time.Duration;
import java.util.Map;

/**
 * JRaft's settings. They also carry a replica's {@link RaftCalls} to where JRaft makes its client.
 */
public final class Tuning extends NodeOptions {
  private static final int CALL_TIMEOUT_MILLIS = 3000;
  static final int HEARTBEATS_PER_ELECTION_TIMEOUT = 5;

  /** How long a vote may take. A new election need not wait so long: see {@link RaftNode}. */
  static final int VOTE_WAIT_ELECTION_TIMEOUTS = 16;

  static final long MOST_UNAPPLIED_BYTES = 3 * Proposals.MOST_BYTES;

  final RaftCalls calls;

  public Tuning(RaftCalls calls, long electionNanos) {
    this.calls = calls;
    setElectionTimeoutMs((int) Duration.ofNanos(electionNanos).toMillis());
    setRpcDefaultTimeout(CALL_TIMEOUT_MILLIS);
    setRpcInstallSnapshotTimeout(CALL_TIMEOUT_MILLIS);
    // Checkpoints go by size, not by time.
    setSnapshotIntervalSecs(0);
    setSharedTimerPool(true);
    setSharedVoteTimer(true);
    setSharedSnapshotTimer(true);

    RaftOptions raft = getRaftOptions();
    raft.setSync(true);
    raft.setSyncMeta(true);
    // JRaft's is computed a byte at a time. Records and calls carry a CRC-32C instead.
    // So it would gain nothing, and there is no reason to turn it on. Dropping it, together with
    // RocksDB as the log, took an entry of 16 KB from 1,663 to 1,206 µs of CPU. See journal/log.md.
    raft.setEnableLogEntryChecksum(false);
    raft.setElectionHeartbeatFactor(HEARTBEATS_PER_ELECTION_TIMEOUT);
    raft.setMaxElectionDelayMs(200);
    raft.setDisruptorBufferSize(2 * Proposals.MOST_ENTRIES);
    // Slows the leader down for a follower that applies slowly. One that has nothing to apply
    // is not held to this: see EntriesInMemory.
    raft.setMaxLogsInMemoryBytes(MOST_UNAPPLIED_BYTES);
    calls.onOutstandingLimit(raft::setMaxReplicatorInflightMsgs);
    raft.setMaxBodySize(64 << 10);
    raft.setMaxAppendBufferSize(1 << 20);
  }

  /**
   * Settings that JRaft reads once, as its classes load. It would size its pools by the number of
   * cores, let each thread keep 256 buffers of up to 4 MiB for reuse, and warn of things as
   * ordinary as a third vote. A {@code -D} flag overrides these.
   */
  public static void setProperties() {
    Map.of(
            "jraft.available_processors", "2",
            "jraft.max_collector_size_per_thread", "0",
            "jraft.append.entries.threads.send", "1",
            "org.slf4j.simpleLogger.log.com.alipay.sofa.jraft", "error")
        .forEach(System.getProperties()::putIfAbsent);
  }
}
