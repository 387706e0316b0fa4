package io.tenure.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tenure.net.NodeCredentials;
import io.tenure.net.Transport;
import io.tenure.security.Reloading;
import io.tenure.wire.NodeInfo;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Supplier;

/** A node's credentials. They are read before it touches its folder, and watched from then on. */
final class NodeSecurity {
  private final MeterRegistry meters;
  private final Optional<Reloading<NodeCredentials>> links;

  NodeSecurity(SecurityOptions options, NodeInfo self, MeterRegistry meters) {
    this.meters = meters;
    links =
        Optional.ofNullable(options.tlsFolder)
            .map(folder -> NodeCredentials.in(folder, self).watched());
    links.ifPresent(credentials -> measureExpiry("links", () -> credentials.get().expiry()));
  }

  void protect(Transport transport) {
    links.ifPresent(transport::requireTls);
  }

  private void measureExpiry(String port, Supplier<Instant> expiry) {
    Gauge.builder(
            "tenure.certificate.expiry.timestamp.seconds", () -> expiry.get().getEpochSecond())
        .tag("port", port)
        .register(meters);
  }
}
