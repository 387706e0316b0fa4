package io.tenure.wire;

import com.google.protobuf.Message;

/**
 * Sends messages from one address. Sending never blocks, and any thread may do it. Messages to one
 * node arrive at most once, and in order unless the link is lost in between, except that messages
 * to and from groups may overtake those between edges and hosts.
 */
@FunctionalInterface
public interface Outbox {
  void send(Address to, Message message);

  /** Whether so much is waiting to go to that node that anything large had better not be sent. */
  default boolean isBackedUp(Address to) {
    return false;
  }
}
