package io.tenure.node;

import static io.tenure.node.NodeOptions.require;

import io.tenure.net.Sockets;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** How a node protects its two ports. docs/security.md explains each option. */
final class SecurityOptions {
  @Option(
      names = "--tls-dir",
      paramLabel = "DIR",
      description =
          "Require mutual TLS between nodes, with the certificates that 'tenure cert issue' wrote here.")
  Path tlsFolder;

  @Option(
      names = "--insecure",
      description = "Start even if a port that other machines can reach is unprotected.")
  boolean isInsecureAllowed;

  void check(NodeOptions node) {
    if (isInsecureAllowed) {
      return;
    }
    require(
        tlsFolder != null || isLoopback(node.listen),
        "whoever can reach --listen %s could join the cluster and change any object; give --tls-dir (see docs/security.md), or --insecure"
            .formatted(node.listen));
    require(
        isLoopback(node.http),
        "whoever can reach --http %s could call any object and drain nodes; give --insecure"
            .formatted(node.http));
  }

  private static boolean isLoopback(String address) {
    try {
      return Stream.of(InetAddress.getAllByName(Sockets.parse(address).getHostString()))
          .allMatch(InetAddress::isLoopbackAddress);
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException("cannot listen on " + address + ": no such host", e);
    }
  }
}
