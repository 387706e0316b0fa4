package io.tenure.raft.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** One write of the {@link NodeLog}: the records of several replicas, and who waits for them. */
final class NodeWrite {
  static final int MOST_BYTES_OF_ONE_LOG = 512 << 10;
  static final int BUFFER_BYTES = 2 * MOST_BYTES_OF_ONE_LOG;

  private static final byte[] ZEROS = new byte[BlockWriter.BLOCK_BYTES];

  final NodeRecord.Encoder encoder;
  final ByteBuffer buffer;
  final List<QueuedLog> logs = new ArrayList<>();
  private final List<List<Runnable>> actions = new ArrayList<>();

  NodeWrite(NodeRecord.Encoder encoder, ByteBuffer buffer) {
    this.encoder = encoder;
    this.buffer = buffer;
  }

  boolean hasRoomForALog() {
    return buffer.position() <= BUFFER_BYTES - MOST_BYTES_OF_ONE_LOG;
  }

  void add(QueuedLog log, List<Runnable> onSynced) {
    logs.add(log);
    actions.add(onSynced);
  }

  /** Of its records, in whole blocks. */
  int sizeBytes() {
    return BlockWriter.endOfBlock(buffer.position());
  }

  void padTo(int sizeBytes) {
    while (buffer.position() < sizeBytes) {
      buffer.put(ZEROS, 0, Math.min(ZEROS.length, sizeBytes - buffer.position()));
    }
  }

  /** None of its replicas acknowledges anything from now on. */
  void fail(Throwable cause) {
    logs.forEach(log -> log.fail(cause));
  }

  /** Call this once it has ended, and all writes before it have too. */
  void acknowledge() {
    for (int i = 0; i < logs.size(); i++) {
      logs.get(i).runUnlessFailed(actions.get(i));
    }
  }
}
