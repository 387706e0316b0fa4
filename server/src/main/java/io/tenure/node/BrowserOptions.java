package io.tenure.node;

import io.tenure.edge.http.HostNames;
import io.tenure.edge.http.OriginPolicy;
import io.tenure.net.Sockets;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Option;

/** Which web pages an operator lets use a node's HTTP port. */
final class BrowserOptions {
  // Lets pages from elsewhere call objects. Off because any page that a developer opens could
  // otherwise write to a local cluster. Name your application's origins if browsers call the edge
  // directly. The gain was not measured. See journal/foreign-pages.md.
  @Option(
      names = "--allow-origin",
      split = ",",
      paramLabel = "ORIGIN",
      description =
          "Web pages that may call objects, like https://app.example, or * for all."
              + " Default: only pages that the node serves itself.")
  private List<String> origins = List.of();

  // Lets browsers use these names, and refuses unknown ones for all clients, which stops DNS
  // rebinding. Off because a node cannot know its public names. Set it if browsers use a DNS name,
  // or if a proxy is in front of a loopback port. The gain was not measured. See
  // journal/foreign-pages.md and journal/bugs/rebound-page-can-read.md.
  @Option(
      names = "--allow-host",
      split = ",",
      paramLabel = "NAME",
      description =
          "DNS names by which clients reach --http, or * for any. Browsers need this, and so does"
              + " a proxy in front of a loopback port.")
  private List<String> hosts = List.of();

  /** Throws an IllegalArgumentException if an origin is malformed. */
  OriginPolicy policy(String httpAddress, String advertisedAddress) {
    Set<String> names = new HashSet<>(hosts);
    names.add(httpAddress);
    names.add(advertisedAddress);
    return new OriginPolicy(
        origins, new HostNames(names, !hosts.isEmpty() || isLoopback(httpAddress)));
  }

  private static boolean isLoopback(String address) {
    InetSocketAddress parsed = Sockets.parse(address);
    InetAddress resolved = new InetSocketAddress(parsed.getHostString(), 0).getAddress();
    return resolved != null && resolved.isLoopbackAddress();
  }
}
