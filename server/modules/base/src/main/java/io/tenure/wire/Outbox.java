package io.tenure.wire;

import com.google.protobuf.Message;
import java.util.List;

/**
 * Sends messages from one address. Sending never blocks, and any thread may do it. Messages to one
 * address arrive at most once, and in order unless the link is lost in between. There are two
 * exceptions. Messages to and from groups may overtake those between edges and hosts. And Raft's
 * appends, its pieces of checkpoints and its other messages each keep only their own order.
 */
@FunctionalInterface
public interface Outbox {
  void send(Address to, Message message);

  /** The same as sending each in turn. It may keep the list, which nobody changes. */
  default void sendAll(Address to, List<Message> messages) {
    for (int i = 0; i < messages.size(); i++) {
      send(to, messages.get(i));
    }
  }

  /**
   * Whether a message of this size can be sent to that address now. It is false only for a large
   * one, while much is waiting to be sent. A sender that can do without the message asks first,
   * since a queue that overflows loses everything in it.
   */
  default boolean hasRoomFor(Address to, int messageBytes) {
    return true;
  }
}
