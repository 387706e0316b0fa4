package io.tenure.gateway;

import com.google.protobuf.Message;
import io.tenure.loop.Loop;
import io.tenure.wire.Address;
import io.tenure.wire.Carried;
import io.tenure.wire.Outbox;
import java.util.List;

/**
 * An outbox that sends through the {@linkplain Address#gateway gateway} which an address names, and
 * directly if it names none. Only its loop's tasks may use it.
 */
public final class Courier implements Outbox {
  private final Outbox direct;
  private final Bundler bundler;

  private Courier(Loop loop, Outbox direct, Carried.Leg leg) {
    this.direct = direct;
    this.bundler = new Bundler(loop, direct, leg);
  }

  public static Outbox ofSite(Loop loop, Outbox direct) {
    return new Courier(loop, direct, Carried.Leg.FROM_SITE);
  }

  public static Outbox ofHost(Loop loop, Outbox direct) {
    return new Courier(loop, direct, Carried.Leg.FROM_HOST);
  }

  @Override
  public void send(Address to, Message message) {
    if (to.isDirect()) {
      direct.send(to, message);
    } else {
      bundler.add(Address.gateway(to.gateway()), to, message);
    }
  }

  @Override
  public void sendAll(Address to, List<Message> messages) {
    if (to.isDirect()) {
      direct.sendAll(to, messages);
    } else {
      Outbox.super.sendAll(to, messages);
    }
  }

  @Override
  public boolean hasRoomFor(Address to, int messageBytes) {
    return to.isDirect()
        ? direct.hasRoomFor(to, messageBytes)
        : bundler.hasRoomFor(Address.gateway(to.gateway()), messageBytes);
  }
}
