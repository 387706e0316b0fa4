package io.tenure.wire;

import com.google.protobuf.Message;
import java.util.List;

/** Takes the messages for one address. */
public interface Receiver {
  void receive(Address from, Message message);

  /**
   * These messages are about to be received. A receiver may use that to warm the processor's cache,
   * and for nothing else, since it is not always told.
   */
  default void expect(List<Message> coming) {}

  /** The one receiver to which this one would pass the message, or else this one itself. */
  default Receiver receiverOf(Message message) {
    return this;
  }

  /** Messages to or from this node may have been lost. It may or may not be reachable now. */
  default void linkLost(String node) {}
}
