package io.tenure.system.typescript;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.NodeJs;
import io.tenure.testkit.Json;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class ObjectsPackageTest {
  @Test
  void itsOwnChecksAndTestsAreRun_theyPass() {
    TypeScriptProjects.build("examples/quillroom/typescript", "objects-package");

    assertThat(NodeJs.npm("typescript", "run", "check")).containsPattern("Tests .*\\d+ passed");
  }

  @Test
  void itsVersion_isThatOfTheClient() throws IOException {
    assertThat(versionOf("typescript")).isEqualTo(versionOf("clients/typescript"));
  }

  private static String versionOf(String folder) throws IOException {
    String text = Files.readString(Program.repository().resolve(folder).resolve("package.json"));
    return Json.parse(text).get("version").asString();
  }
}
