package io.tenure.net;

import com.google.protobuf.Message;
import io.tenure.wire.Address;
import io.tenure.wire.Receiver;
import java.util.ArrayList;
import java.util.List;

/** Keeps all that it is told. */
final class Inbox implements Receiver {
  final List<Message> messages = new ArrayList<>();
  final List<String> lostLinks = new ArrayList<>();

  @Override
  public void receive(Address from, Message message) {
    messages.add(message);
  }

  @Override
  public void linkLost(String node) {
    lostLinks.add(node);
  }
}
