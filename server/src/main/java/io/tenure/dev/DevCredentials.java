package io.tenure.dev;

import static java.util.stream.Collectors.toSet;

import io.tenure.security.certificates.CertificateAuthority;
import io.tenure.security.certificates.NodeIdentity;
import io.tenure.wire.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** What {@code dev --secure} makes for its nodes, all within one folder. */
record DevCredentials(Path folder) {
  private static final Duration LIFETIME = Duration.ofDays(3650);

  /** The authority lasts as long as the folder, and each start issues new certificates. */
  void prepare(List<DevNode> nodes) throws CannotStart, IOException {
    try {
      CertificateAuthority authority =
          CertificateAuthority.existsIn(authorityFolder())
              ? CertificateAuthority.open(authorityFolder())
              : CertificateAuthority.create(authorityFolder(), LIFETIME);
      for (DevNode node : nodes) {
        authority.issue(
            identityOf(node), List.of(DevNode.LOOPBACK, "localhost"), LIFETIME, folderOf(node));
      }
    } catch (GeneralSecurityException e) {
      throw new CannotStart("cannot make certificates in " + folder + ": " + e.getMessage());
    }
  }

  List<String> flagsFor(DevNode node) {
    return List.of("--tls-dir", folderOf(node).toString());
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
