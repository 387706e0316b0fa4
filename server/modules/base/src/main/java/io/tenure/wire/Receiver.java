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

  /**
   * Runs a task that hands this receiver several messages, from any senders. The receiver may put
   * off its work for them until the task's end, but keeps their order.
   */
  default void receiveTogether(Runnable delivery) {
    delivery.run();
  }

  /** Messages to or from this node may have been lost. It may or may not be reachable now. */
  default void linkLost(String node) {}
}
