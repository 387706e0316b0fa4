package io.tenure.wire;

import com.google.protobuf.Message;

/** Takes the messages for one address. */
public interface Receiver {
  void receive(Address from, Message message);

  /** Messages to or from this node may have been lost. It may or may not be reachable now. */
  default void linkLost(String node) {}
}
