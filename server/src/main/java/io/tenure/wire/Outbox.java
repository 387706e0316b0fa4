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
}
