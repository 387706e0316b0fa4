package io.tenure.edge.routing;

import com.google.protobuf.Message;
import io.tenure.cluster.Context;
import io.tenure.wire.Address;
import io.tenure.wire.Outbox;
import java.util.LinkedHashMap;
import java.util.Map;

/** What one lane knows of one host, as it is reached by one way. */
final class Peer {
  final String host;
  final Way way;
  final HostFailureDetector pulse;
  final Map<Long, Subscription> subscriptions = new LinkedHashMap<>();

  /** How many attempts are out with it. */
  int attempts;

  /**
   * By how much its wall clock is ahead of ours. Each call tells it when the call will have been
   * given up, so that one which was held up on its way is not run long after its client was
   * answered. Wall clocks may be wrong, so the host only turns such a call back, with a reading of
   * its clock. If the call is still wanted it is sent again, by that reading.
   */
  long aheadMillis;

  private final Address address;
  private final Outbox outbox;

  Peer(String host, Way way, Context context) {
    this.host = host;
    this.way = way;
    this.address = new Address(host, Address.host(host).mailbox(), way.gateway);
    this.outbox = way.outbox;
    this.pulse = new HostFailureDetector(() -> context.layout().timeouts(), context.nanoTime());
  }

  void send(Message message) {
    outbox.send(address, message);
  }

  boolean isAt(Address sender) {
    return host.equals(sender.node()) && address.gateway().equals(sender.gateway());
  }

  boolean isInUse() {
    return attempts > 0 || !subscriptions.isEmpty();
  }
}
