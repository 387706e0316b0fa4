package io.tenure.system.clients;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.system.NodeJs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JavaScriptLintTest {
  private static final String FOLDER = "testing/lint";

  @Test
  void theRepositoryIsLinted_nothingIsFound() {
    NodeJs.prepare(FOLDER);

    NodeJs.npm(FOLDER, "run", "lint");
  }

  @Test
  void newFilesHaveMistakes_theCheckFails(@TempDir Path folder) throws IOException {
    NodeJs.prepare(FOLDER);
    Files.writeString(folder.resolve("new.test.js"), "misspelled();");
    Files.writeString(folder.resolve("new.ts"), "const unused: number = 1;");

    assertThatThrownBy(() -> NodeJs.npm(FOLDER, "run", "lint", folder.toString()))
        .hasMessageContainingAll("no-undef", "no-unused-vars");
  }
}
