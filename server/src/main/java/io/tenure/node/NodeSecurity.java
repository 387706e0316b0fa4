package io.tenure.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tenure.code.DeployTrust;
import io.tenure.edge.http.AccessControl;
import io.tenure.edge.http.ClientLimits;
import io.tenure.edge.http.HttpSecurity;
import io.tenure.edge.http.ServerCertificate;
import io.tenure.net.NodeCredentials;
import io.tenure.net.Transport;
import io.tenure.security.Reloading;
import io.tenure.security.certificates.DeployKeys;
import io.tenure.security.tokens.AdminTokens;
import io.tenure.security.tokens.KeySource;
import io.tenure.security.tokens.RemoteKeySet;
import io.tenure.security.tokens.SecretFiles;
import io.tenure.security.tokens.SigningKeys;
import io.tenure.security.tokens.TokenVerifier;
import io.tenure.wire.NodeInfo;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's credentials. They are read before it touches its folder, and watched from then on. */
final class NodeSecurity {
  private static final Logger log = LoggerFactory.getLogger(NodeSecurity.class);

  final HttpSecurity http;
  final DeployTrust deployTrust;

  private final List<Reloading<?>> watched = new ArrayList<>();
  private final MeterRegistry meters;
  private final Optional<Reloading<NodeCredentials>> links;
  private final Optional<TokenVerifier> tokens;
  private final Optional<Supplier<AdminTokens>> admin;
  private final boolean areAdminPathsClosed;

  NodeSecurity(NodeOptions node, NodeInfo self, MeterRegistry meters) {
    this.meters = meters;
    SecurityOptions options = node.security;
    links =
        Optional.ofNullable(options.tlsFolder)
            .map(folder -> watch(NodeCredentials.in(folder, self)));
    Optional<Supplier<ServerCertificate>> https =
        Optional.ofNullable(options.httpsFolder).map(folder -> watch(ServerCertificate.in(folder)));
    admin =
        Optional.ofNullable(options.adminTokenFile)
            .map(
                file ->
                    watch("the admin tokens", file, () -> AdminTokens.in(file), AdminTokens.NONE)
                        .keeping(former -> former.stillIn(file)));
    tokens = signingKeys(options).map(keys -> new TokenVerifier(keys, options.claimRules()));
    areAdminPathsClosed = tokens.isPresent() && admin.isEmpty();
    deployTrust = deployTrustOf(node.host.app);
    ClientLimits limits = node.limits.limits();
    http = new HttpSecurity(https, new AccessControl(tokens, admin, limits), limits);
    links.ifPresent(credentials -> measureExpiry("links", () -> credentials.get().expiry()));
    https.ifPresent(certificate -> measureExpiry("http", () -> certificate.get().expiry()));
  }

  void protect(Transport transport) {
    if (links.isPresent()) {
      transport.requireTls(links.get());
      transport.warrants.enforceWith(admin.orElse(() -> AdminTokens.NONE));
      http.access().limitOperatorsTo(transport.warrants::ownAccess);
    }
  }

  /**
   * Lets whoever can read the data folder found a cluster, if no admin token could. Strangers must
   * not, since they would found an empty one on seeds whose volumes are missing. A loopback address
   * proves nothing, because a proxy on this machine has one too.
   */
  void offerInitTokenIn(Path folder) {
    if (!areAdminPathsClosed) {
      return;
    }
    Path file = folder.resolve(SecretFiles.INIT_TOKEN);
    try {
      SecretFiles.write(file);
      http.access().allowFoundingWith(AdminTokens.in(file));
    } catch (IOException | GeneralSecurityException e) {
      // A full disk must not stop a node of an existing cluster.
      log.warn("Cannot write {}, which ./tenure init needs: {}", file, e.toString());
    }
  }

  /** Why an edge could not serve any client yet. */
  Optional<String> obstacle() {
    return tokens
        .filter(verifier -> !verifier.hasKeys())
        .map(_ -> "the keys at --jwt-keys have not been fetched yet");
  }

  private Optional<KeySource> signingKeys(SecurityOptions options) {
    if (options.hasRemoteKeys()) {
      return Optional.of(new RemoteKeySet(URI.create(options.jwtKeys)));
    }
    if (options.jwtKeys != null) {
      Path file = Path.of(options.jwtKeys);
      return Optional.of(
          watch("the JWT keys", file, () -> SigningKeys.inKeyFile(file), SigningKeys.NONE)::get);
    }
    return Optional.ofNullable(options.jwtSecretFile)
        .map(
            file ->
                watch(
                            "the JWT secret",
                            file,
                            () -> SigningKeys.inSecretFile(file),
                            SigningKeys.NONE)
                        .keeping(former -> former.stillIn(file))
                    ::get);
  }

  private DeployTrust deployTrustOf(AppOptions options) {
    Path file = options.deployKeysFile;
    if (file != null) {
      return DeployTrust.ofKeys(
          watch("the deploy keys", file, () -> DeployKeys.readPublic(file), List.of()));
    }
    return options.acceptsUnsignedDeploys ? DeployTrust.ANYBODY : DeployTrust.NOBODY;
  }

  private <T> Reloading<T> watch(String what, Path file, Reloading.Loader<T> loader, T none) {
    return watch(new Reloading<>(what + " in " + file, List.of(file), loader).orWhenEmptied(none));
  }

  private <T> Reloading<T> watch(Reloading<T> credential) {
    watched.add(credential);
    return credential.watched();
  }

  /** Names each file of credentials that cannot be used just now, and says why. */
  List<String> troubles() {
    return Stream.concat(
            watched.stream().map(Reloading::trouble),
            links.stream().map(it -> it.get().revocations.trouble()))
        .flatMap(Optional::stream)
        .toList();
  }

  void keepRevocationsIn(Path folder) {
    links.ifPresent(it -> it.get().revocations.keepIn(folder));
  }

  private void measureExpiry(String port, Supplier<Instant> expiry) {
    Gauge.builder(
            "tenure.certificate.expiry.timestamp.seconds", () -> expiry.get().getEpochSecond())
        .tag("port", port)
        .register(meters);
  }
}
