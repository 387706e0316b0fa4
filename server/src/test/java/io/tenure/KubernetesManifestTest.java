package io.tenure;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KubernetesManifestTest {
  @Test
  void aCertificateIsRevoked_theListReachesEveryNodesFolder() throws IOException {
    String manifest = Files.readString(Path.of("../deploy/kubernetes.yaml"));

    for (int node = 0; node < 3; node++) {
      assertThat(manifest).contains("{key: ca.crl, path: tenure-" + node + "/ca.crl}");
      assertThat(manifest).contains("{key: ca.crl, path: tenure-edge-" + node + "/ca.crl}");
    }
  }

  /** deploy/rehearse-kubernetes shows what these lines do under Kubernetes' own controllers. */
  @Test
  void everySet_isGivenTheClustersId_andIsNotRolledByKubernetes() throws IOException {
    assertThat(documentsWith("kind: StatefulSet"))
        .hasSize(2)
        .allSatisfy(
            set -> assertThat(set).contains("--cluster-id=$(CLUSTER_ID)", "type: OnDelete"));
  }

  @Test
  void theClientsService_selectsPodsThatAreReadyAsEdges() throws IOException {
    String label = "{app.kubernetes.io/name: tenure-edge}";

    assertThat(documentsWith("kind: Service\nmetadata:\n  name: tenure\n"))
        .singleElement()
        .asString()
        .contains("selector: " + label);
    assertThat(documentsWith("labels: " + label))
        .singleElement()
        .asString()
        .contains("--roles=edge\n", "path: /readyz/edge,");
  }

  private static List<String> documentsWith(String text) throws IOException {
    String manifest = Files.readString(Path.of("../deploy/kubernetes.yaml"));
    return Stream.of(manifest.split("\n---\n", -1)).filter(it -> it.contains(text)).toList();
  }
}
