package io.tenure.security.certificates;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.http.ServerCertificate;
import io.tenure.wire.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChainExpiryTest {
  @TempDir private Path folder;

  @Test
  void aLaterCertificateOfTheChainExpiresFirst_itsDateIsReported() throws Exception {
    Path above = folder.resolve("authority");
    var node = new NodeIdentity("a-1", "a", Set.of(Role.EDGE));
    var _ =
        CertificateAuthority.create(above, Duration.ofDays(2))
            .issue(node, List.of(), Duration.ofDays(365), folder);
    CertifiedKey own = CertifiedKey.readFrom(folder);
    var issuer = PemFiles.certificates(above.resolve("ca.crt")).getFirst();
    new CertifiedKey(own.key(), List.of(own.certificate(), issuer)).writeTo(folder);

    assertThat(ServerCertificate.in(folder).get().expiry())
        .isEqualTo(issuer.getNotAfter().toInstant())
        .isBefore(own.certificate().getNotAfter().toInstant());
  }
}
