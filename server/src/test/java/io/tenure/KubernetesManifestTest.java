package io.tenure;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class KubernetesManifestTest {
  @Test
  void aCertificateIsRevoked_theListReachesEveryNodesFolder() throws IOException {
    String manifest = Files.readString(Path.of("../deploy/kubernetes.yaml"));

    for (int node = 0; node < 3; node++) {
      assertThat(manifest).contains("{key: ca.crl, path: tenure-" + node + "/ca.crl}");
    }
  }
}
