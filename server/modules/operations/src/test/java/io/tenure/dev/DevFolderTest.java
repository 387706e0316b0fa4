package io.tenure.dev;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DevFolderTest {
  @Test
  void twoApplicationsHaveOneName_eachKeepsAFolderOfItsOwn(@TempDir Path apps) throws Exception {
    Path jar = Path.of("/java/target/auction.jar");
    Path project = Path.of("/typescript/auction");

    DevFolder.forApplication(jar, apps).claim(Layout.of(3, 3, 3), List.of());
    DevFolder second = DevFolder.forApplication(project, apps);
    assertThat(second.path()).isNotEqualTo(apps.resolve("auction"));
    second.claim(Layout.of(3, 3, 3), List.of());

    assertThat(DevFolder.forApplication(jar, apps).path()).isEqualTo(apps.resolve("auction"));
    assertThat(DevFolder.forApplication(project, apps).path()).isEqualTo(second.path());
  }

  @Test
  void theClusterIsSecure_onlyItsOwnerMayReadItsDescription(@TempDir Path path) throws IOException {
    var folder = new DevFolder(path);
    Files.createDirectory(path.resolve("security"));

    folder.publish("{}");

    assertThat(Files.getPosixFilePermissions(folder.clusterFile()))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }
}
