package io.tenure.node;

import static io.tenure.node.NodeOptions.require;

import io.tenure.net.Sockets;
import io.tenure.wire.Role;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
      names = "--https-dir",
      paramLabel = "DIR",
      description = "Serve --http over TLS, with the tls.crt and tls.key in this folder.")
  Path httpsFolder;

  @Option(
      names = "--admin-token-file",
      paramLabel = "FILE",
      description = "The admin paths and /metrics need one of the tokens in this file.")
  Path adminTokenFile;

  @Option(
      names = "--jwt-keys",
      paramLabel = "FILE|URL",
      description =
          "Edge: clients need a JWT signed by a key in this JWKS, or by this PEM public key.")
  String jwtKeys;

  @Option(
      names = "--jwt-secret-file",
      paramLabel = "FILE",
      description = "Edge: clients need a JWT signed with the shared secret in this file.")
  Path jwtSecretFile;

  @Option(
      names = "--jwt-issuer",
      paramLabel = "ISS",
      description = "Edge: the issuer that a JWT must name.")
  String jwtIssuer;

  @Option(
      names = "--jwt-audience",
      paramLabel = "AUD",
      description = "Edge: the audience that a JWT must name.")
  String jwtAudience;

  @Option(
      names = "--insecure",
      description = "Start even if a port that other machines can reach is unprotected.")
  boolean isInsecureAllowed;

  boolean hasRemoteKeys() {
    return jwtKeys != null && jwtKeys.matches("https?://.*");
  }

  void check(NodeOptions node) {
    boolean hasKeys = jwtKeys != null || jwtSecretFile != null;
    require(
        jwtKeys == null || jwtSecretFile == null, "give --jwt-keys or --jwt-secret-file, not both");
    require(
        hasKeys || (jwtIssuer == null && jwtAudience == null),
        "--jwt-issuer and --jwt-audience need --jwt-keys or --jwt-secret-file");
    require(
        !hasRemoteKeys() || jwtAudience != null,
        "an identity provider signs tokens for other services too, so give --jwt-audience");
    if (isInsecureAllowed) {
      return;
    }
    require(
        !hasRemoteKeys()
            || jwtKeys.startsWith("https:")
            || isLoopback(URI.create(jwtKeys).getHost()),
        "anybody on the way could replace keys that come over http://; use https:// for --jwt-keys");
    List<String> missing = new ArrayList<>();
    if (tlsFolder == null && !isLoopback(Sockets.parse(node.listen).getHostString())) {
      missing.add("--tls-dir");
    }
    if (!isLoopback(Sockets.parse(node.http).getHostString())) {
      if (httpsFolder == null) {
        missing.add("--https-dir");
      }
      if (adminTokenFile == null) {
        missing.add("--admin-token-file");
      }
      if (node.has(Role.EDGE) && !hasKeys) {
        missing.add("--jwt-keys or --jwt-secret-file");
      }
    }
    require(
        missing.isEmpty(),
        "other machines could reach this node unprotected; give %s (see docs/security.md), or else --insecure"
            .formatted(String.join(", ", missing)));
  }

  private static boolean isLoopback(String host) {
    try {
      return host != null
          && Stream.of(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress);
    } catch (UnknownHostException _) {
      return false;
    }
  }
}
