package io.tenure.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.NodeJs;
import org.junit.jupiter.api.Test;

class TypeScriptPackageTest {
  static final String FOLDER = "clients/typescript";

  @Test
  void itsOwnChecksAndTestsAreRun_theyPass() {
    NodeJs.prepare(FOLDER);

    assertThat(NodeJs.npm(FOLDER, "run", "check")).containsPattern("pass [1-9]");
  }

  @Test
  void itIsPacked_holdsCodeTypesAndLicenceButNoTests() {
    NodeJs.prepare(FOLDER);

    assertThat(NodeJs.npm(FOLDER, "pack", "--dry-run", "--ignore-scripts"))
        .contains("dist/index.js", "dist/index.d.ts", "LICENSE", "README.md")
        .doesNotContain("test/");
  }
}
