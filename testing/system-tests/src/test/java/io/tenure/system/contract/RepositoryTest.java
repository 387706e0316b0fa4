package io.tenure.system.contract;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.DeadLinks;
import io.tenure.testkit.Json;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepositoryTest {
  private final Path root = Program.repository();

  @Test
  void everyPageIsRead_noRelativeLinkIsDead() throws IOException {
    assertThat(DeadLinks.under(root)).isEmpty();
  }

  @Test
  void aFileAndAHeadingAreMissing_onlyThoseLinksAreDead(@TempDir Path folder) throws IOException {
    Path page = folder.resolve("a.md");
    Files.writeString(
        page, "# A `b`, c\n[1](a.md#a-b-c) [2](b.md) [3](#d) [4](https://host/x) `[5](code)`\n");

    assertThat(DeadLinks.under(folder)).containsExactly(page + ": b.md", page + ": #d");
  }

  /** Maven itself refuses a module whose parent has another version. */
  @Test
  void theVersionIsPrinted_itIsThatOfThePomAndOfTheNpmPackage(@TempDir Path folder)
      throws IOException {
    String version =
        Json.parse(Files.readString(root.resolve("clients/typescript/package.json")))
            .get("version")
            .asString();

    assertThat(version).matches("\\d+\\.\\d+\\.\\d+");
    assertThat(root.resolve("pom.xml"))
        .content()
        .contains("\n  <version>" + version + "</version>");
    try (Program tenure = Program.tenure(folder.resolve("log"), List.of("--version"))) {
      assertThat(tenure.awaitExit()).isZero();
      assertThat(tenure.output()).isEqualTo("tenure " + version + "\n");
    }
  }
}
