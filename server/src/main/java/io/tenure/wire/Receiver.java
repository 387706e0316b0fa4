package io.tenure.wire;

import com.google.protobuf.Message;
import java.util.List;

/** Takes the messages for one address. */
public interface Receiver {
  void receive(Address from, Message message);

  /**
   * The same as receiving each in turn, which a receiver may do stage by stage. It may keep the
   * list, which nobody changes.
   */
  default void receiveAll(Address from, List<Message> messages) {

    for (int i = 0; i < messages.size(); i++) {
      receive(from, messages.get(i));
    }
  }

  /** Messages to or from this node may have been lost. It may or may not be reachable now. */
  default void linkLost(String node) {}
}
