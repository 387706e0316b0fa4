package io.tenure.wire;

import com.google.protobuf.Message;

/**
 * Sends messages from one address. Sending never blocks, and any thread may do it. Messages to one
 * node arrive at most once, and in order unless the link is lost in between. There are two
 * exceptions. Messages to and from groups may overtake those between edges and hosts. And Raft's
 * appends, its pieces of checkpoints and its other messages each keep only their own order.
 */
@FunctionalInterface
public interface Outbox {
  void send(Address to, Message message);

  /** Whether so much is waiting to go to that node that anything large had better not be sent. */
  default boolean isBackedUp(Address to) {
    return false;
  }
}
