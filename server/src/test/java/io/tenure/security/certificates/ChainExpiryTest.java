package io.tenure.security.certificates;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.http.ServerCertificate;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChainExpiryTest {
  @TempDir private Path folder;

  @Test
  void aLaterCertificateOfTheChainExpiresFirst_itsDateIsReported() throws Exception {
    CertifiedKey own = lasting(365);
    var above = lasting(2).certificate();
    new CertifiedKey(own.key(), List.of(own.certificate(), above)).writeTo(folder);

    assertThat(ServerCertificate.in(folder).get().expiry())
        .isEqualTo(above.getNotAfter().toInstant());
  }

  private CertifiedKey lasting(int days) throws Exception {
    Path made = folder.resolve("for " + days);
    var _ = CertificateAuthority.create(made, Duration.ofDays(days));
    return CertifiedKey.read(made.resolve("ca.key"), made.resolve("ca.crt"));
  }
}
