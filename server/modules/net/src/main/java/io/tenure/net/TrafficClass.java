package io.tenure.net;

import com.google.protobuf.Message;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.AttributeKey;
import io.tenure.wire.Hello;
import io.tenure.wire.Question;
import io.tenure.wire.RaftMessage;

/**
 * Which of the connections to a peer carries a message.
 *
 * <p>Bytes that have been written to a socket cannot be overtaken, and the kernels at its two ends
 * hold megabytes: seconds of traffic on a full link. A priority in our own queue therefore does not
 * protect a heartbeat, and a connection of its own does. Each is opened when it is first needed, so
 * only nodes that share a Raft group have more than one.
 */
enum TrafficClass {
  /** All that is not Raft's, such as calls, commits, and the renewals of tenancies. */
  GENERAL(0),
  /** Heartbeats, votes, probes and every reply. All of these are small. */
  RAFT_CONTROL(1),
  /** Appends that carry entries. */
  RAFT_LOG(2),
  /**
   * Pieces of checkpoints, moves and transfers. On a full link, TCP shares the bandwidth between
   * these and the log.
   */
  CHECKPOINTS(3);

  /** Set on a channel that this node dials. The other end reads the class from the hello. */
  static final AttributeKey<TrafficClass> DIALLED_FOR = AttributeKey.valueOf("trafficClass");

  /** How a hello names it. */
  final int number;

  TrafficClass(int number) {
    this.number = number;
  }

  static TrafficClass requestedIn(Hello hello) {
    for (TrafficClass known : values()) {
      if (known.number == hello.getTrafficClass()) {
        return known;
      }
    }
    throw new CorruptedFrameException("a hello for an unknown class of traffic");
  }

  static TrafficClass of(Message message) {
    if (!(message instanceof RaftMessage raft)) {
      return message instanceof Question question
              && (question.hasMovePiece() || question.hasTransferPiece())
          ? CHECKPOINTS
          : GENERAL;
    }
    if (raft.getCall().getHasEntries() || raft.hasFormerEntries()) {
      return RAFT_LOG;
    }
    return raft.getCheckpoint().hasPiece() ? CHECKPOINTS : RAFT_CONTROL;
  }
}
