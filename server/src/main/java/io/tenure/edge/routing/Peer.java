package io.tenure.edge.routing;

import io.tenure.cluster.Context;
import io.tenure.wire.Address;
import java.util.LinkedHashMap;
import java.util.Map;

/** What one lane knows of one host. */
final class Peer {
  final String host;
  final Address address;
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

  Peer(String host, Context context) {
    this.host = host;
    this.address = Address.host(host);
    this.pulse = new HostFailureDetector(() -> context.layout().timeouts(), context.nanoTime());
  }
}
