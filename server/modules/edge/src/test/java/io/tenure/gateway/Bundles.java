package io.tenure.gateway;

import com.google.protobuf.Message;
import io.tenure.wire.Address;
import io.tenure.wire.Carried;

/** Packs messages as the ends of a gateway's way do. */
public final class Bundles {
  private Bundles() {}

  public static Carried carried(Carried.Leg leg, Address otherEnd, Message message) {
    var items = new Items();
    items.add(otherEnd, message);
    return items.toCarried(leg);
  }
}
