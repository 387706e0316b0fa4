package io.tenure.dev;

import static java.util.stream.Collectors.toSet;

import io.tenure.security.certificates.CertificateAuthority;
import io.tenure.security.certificates.DeployKeys;
import io.tenure.security.certificates.NodeIdentity;
import io.tenure.security.certificates.TrustedAuthorities;
import io.tenure.security.tokens.SecretFiles;
import io.tenure.security.tokens.TokenIssuer;
import io.tenure.wire.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import javax.net.ssl.HttpsURLConnection;

/** What {@code dev --secure} makes for its nodes, all within one folder. */
record DevCredentials(Path folder) {
  private static final Duration LIFETIME = Duration.ofDays(3650);

  /**
   * The authority and the secrets last as long as the folder, and each start issues new
   * certificates. This process trusts the authority from then on, so that it can probe its nodes.
   */
  void prepare(List<DevNode> nodes) throws CannotStart, IOException {
    try {
      CertificateAuthority authority =
          CertificateAuthority.existsIn(authorityFolder())
              ? CertificateAuthority.open(authorityFolder())
              : CertificateAuthority.create(authorityFolder(), LIFETIME);
      for (DevNode node : nodes) {
        authority.issue(identityOf(node), List.of(), LIFETIME, folderOf(node));
      }
      // Like a public authority's certificate, this one allows nothing between nodes.
      var server = new NodeIdentity("https", "none", Set.of());
      authority.issue(server, List.of(DevNode.LOOPBACK, "localhost"), LIFETIME, httpsFolder());
      writeSecretIfMissing(secretFile());
      writeSecretIfMissing(adminTokenFile());
      if (Files.notExists(deployKeyFile())) {
        DeployKeys.create(deployKeyFile());
      }
      HttpsURLConnection.setDefaultSSLSocketFactory(
          TrustedAuthorities.clientContext(authorityFile()).getSocketFactory());
    } catch (GeneralSecurityException e) {
      throw new CannotStart("cannot make certificates in " + folder + ": " + e.getMessage());
    }
  }

  List<String> flagsFor(DevNode node) {
    return List.of(
        "--tls-dir", folderOf(node).toString(),
        "--https-dir", httpsFolder().toString(),
        "--admin-token-file", adminTokenFile().toString(),
        "--jwt-secret-file", secretFile().toString());
  }

  Path deployKeyFile() {
    return folder.resolve("deploy.key");
  }

  Path authorityFile() {
    return authorityFolder().resolve("ca.crt");
  }

  String adminToken() throws IOException {
    return Files.readAllLines(adminTokenFile()).getFirst();
  }

  /** It may write every object. */
  String clientToken() throws IOException {
    try {
      return new TokenIssuer(secretFile(), null, null).issue("dev", List.of("write:*/*"), LIFETIME);
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    }
  }

  private Path httpsFolder() {
    return folder.resolve("https");
  }

  private Path secretFile() {
    return folder.resolve("jwt.secret");
  }

  private Path adminTokenFile() {
    return folder.resolve("admin.token");
  }

  private static void writeSecretIfMissing(Path file) throws IOException {
    if (Files.notExists(file)) {
      SecretFiles.write(file);
    }
  }

  private Path authorityFolder() {
    return folder.resolve("ca");
  }

  private Path folderOf(DevNode node) {
    return folder.resolve(node.id());
  }

  private static NodeIdentity identityOf(DevNode node) {
    Set<Role> roles =
        node.roles().stream()
            .map(role -> Role.valueOf(role.toUpperCase(Locale.ROOT)))
            .collect(toSet());
    return new NodeIdentity(node.id(), node.region(), roles);
  }
}
