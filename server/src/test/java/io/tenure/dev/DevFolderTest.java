package io.tenure.dev;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DevFolderTest {
  @Test
  void theClusterIsSecure_onlyItsOwnerMayReadItsDescription(@TempDir Path path) throws IOException {
    var folder = new DevFolder(path);
    Files.createDirectory(path.resolve("security"));

    folder.publish("{}");

    assertThat(Files.getPosixFilePermissions(folder.clusterFile()))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }
}
