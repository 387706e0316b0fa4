package io.tenure.node;

import static io.tenure.node.NodeOptions.require;

import io.tenure.net.Sockets;
import io.tenure.security.tokens.ClaimRules;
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
  // Keeps strangers off the link port, and holds each node to its id, region and roles. Off because
  // it needs certificates. Set it whenever other machines can reach --listen. With HTTPS and tokens
  // it cost about 12% of the servers' CPU. See journal/security-between-nodes.md and
  // journal/cpu-per-request.md.
  @Option(
      names = "--tls-dir",
      paramLabel = "DIR",
      description =
          "Require mutual TLS between nodes, with the certificates that 'tenure cert issue' wrote here.")
  Path tlsFolder;

  // Hides calls and tokens from the network. Off because it needs a certificate. Set it whenever
  // other machines can reach --http, unless a load balancer ends TLS. A new connection then cost
  // 1.6 ms of CPU instead of 0.3. See journal/security-at-the-edge.md.
  @Option(
      names = "--https-dir",
      paramLabel = "DIR",
      description = "Serve --http over TLS, with the tls.crt and tls.key in this folder.")
  Path httpsFolder;

  // Without it, anybody who reaches --http can drain a node. Off because it needs a secret. Set it
  // whenever other machines can reach that port. Its own cost was not measured.
  // journal/security-at-the-edge.md gives the problem, but says little of this option.
  @Option(
      names = "--admin-token-file",
      paramLabel = "FILE",
      description = "The admin paths and /metrics need one of the tokens in this file.")
  Path adminTokenFile;

  // Lets only a token's holder call, within its scopes, and gives each caller its own idempotency
  // keys. Off because it needs an identity provider's keys. Set it, or --jwt-secret-file, on any
  // edge that other machines can reach. A token's first check cost 65 µs (RS256) or 446 (ES256),
  // and later ones 0.3 at most. See journal/security-at-the-edge.md.
  @Option(
      names = "--jwt-keys",
      paramLabel = "FILE|URL",
      description = "Edge: clients need a JWT signed by a key in this JWKS or PEM file.")
  String jwtKeys;

  // Gains what --jwt-keys does, with no identity provider. Off because it needs a secret. Set it if
  // your own backend signs the tokens. A token's first check cost 18 µs, and later ones 0.2. See
  // journal/security-at-the-edge.md.
  @Option(
      names = "--jwt-secret-file",
      paramLabel = "FILE",
      description = "Edge: clients need a JWT signed with the shared secret in this file.")
  Path jwtSecretFile;

  // Refuses the tokens of other issuers. Off because only the operator knows the name. Set it if
  // several issuers sign with the same keys. Not measured, and no journal entry treats it.
  @Option(
      names = "--jwt-issuer",
      paramLabel = "ISS",
      description = "Edge: the issuer that a JWT must name.")
  String jwtIssuer;

  // Refuses tokens that were meant for another service. Off because only the operator knows the
  // name. Set it if the keys sign for other services too; keys from a URL require it for any token
  // that names one. Not measured,
  // and no journal entry treats it.
  @Option(
      names = "--jwt-audience",
      paramLabel = "AUD",
      description = "Edge: the audience that a JWT must name.")
  String jwtAudience;

  // Takes access rights from a claim of your choice. Off because the default claims are those that
  // users of the common providers cannot fill themselves. Set it if your rights are in another, or
  // if your provider checks each user's right to a scope. Not measured. See
  // journal/tokens-of-providers.md.
  @Option(
      names = "--jwt-scope-claim",
      paramLabel = "CLAIM",
      split = ",",
      description = "Edge: only these claims of a JWT say which objects it may reach.")
  List<String> jwtScopeClaims = List.of();

  // Lets a node start without --https-dir, and waives no other check. Off because calls and tokens
  // are then plain text on the way from the balancer. Set it if a load balancer ends TLS. It saves
  // what --https-dir costs. See journal/bugs/insecure-waives-every-check.md.
  @Option(
      names = "--https-at-balancer",
      description = "A load balancer ends TLS, so --http may be exposed without --https-dir.")
  boolean isHttpsAtBalancer;

  // Lets a node start without any of the options above. Off so that no port is exposed by mistake.
  // Set it only on a network that you trust. Going without all
  // security saved about a tenth of the servers' CPU (journal/cpu-per-request.md). No journal entry
  // treats the flag itself.
  @Option(
      names = "--insecure",
      description =
          "Start even if a port that other machines can reach is unprotected, or --jwt-keys is an http:// URL.")
  boolean isInsecureAllowed;

  boolean hasRemoteKeys() {
    return jwtKeys != null && jwtKeys.matches("https?://.*");
  }

  ClaimRules claimRules() {
    return new ClaimRules(jwtIssuer, jwtAudience, hasRemoteKeys(), jwtScopeClaims);
  }

  void check(NodeOptions node) {
    boolean hasKeys = jwtKeys != null || jwtSecretFile != null;
    require(
        jwtKeys == null || jwtSecretFile == null, "give --jwt-keys or --jwt-secret-file, not both");
    require(
        hasKeys || (jwtIssuer == null && jwtAudience == null && jwtScopeClaims.isEmpty()),
        "--jwt-scope-claim, --jwt-issuer and --jwt-audience need --jwt-keys or --jwt-secret-file");
    require(
        !hasRemoteKeys() || jwtAudience != null || jwtIssuer != null,
        "an identity provider signs tokens for other services too, so give --jwt-audience, or"
            + " --jwt-issuer if its tokens name no audience");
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
      if (httpsFolder == null && !isHttpsAtBalancer) {
        missing.add("--https-dir or --https-at-balancer");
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
