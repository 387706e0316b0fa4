package io.tenure.security.certificates;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateAuthorityTest {
  /** Within one process, a lock that is taken throws where another process would wait. */
  @Test
  void anotherCommandIsRevoking_theListIsNotTouchedUntilItHasEnded(@TempDir Path folder)
      throws Exception {
    var authority = CertificateAuthority.create(folder, Duration.ofDays(1));
    Path certificate = folder.resolve("ca.crt");

    try (var other =
            FileChannel.open(folder.resolve(CertificateAuthority.LOCK_FILE), CREATE, WRITE);
        var _ = other.lock()) {
      assertThatThrownBy(() -> authority.revoke(certificate))
          .isInstanceOf(OverlappingFileLockException.class);
      assertThat(folder.resolve("ca.crl")).doesNotExist();
    }

    assertThat(authority.revoke(certificate)).exists();
  }
}
