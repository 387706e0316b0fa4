package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tenure.wire.NodeInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
  @Test
  void onceANodeHasUsedAFolder_itsIdCanBeReadThere(@TempDir Path path) {
    assertThat(DataFolder.idIn(path)).isEmpty();

    new DataFolder(path, NodeInfo.newBuilder().setId("a-host-3f9a61c07b").setRegion("a").build());

    assertThat(DataFolder.idIn(path)).contains("a-host-3f9a61c07b");
  }

  @Test
  void identityIsDamaged_theNodeSaysSo(@TempDir Path path) throws IOException {
    Files.write(path.resolve("identity"), new byte[30]);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new DataFolder(path, NodeInfo.newBuilder().setId("a").build()))
        .withMessageContaining("identity is damaged");
  }
}
