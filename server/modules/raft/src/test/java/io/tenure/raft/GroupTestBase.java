package io.tenure.raft;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Each test starts with a group of three, led by a. They mostly wait, so they run side by side. */
@Execution(ExecutionMode.CONCURRENT)
abstract class GroupTestBase {
  Group group;

  @BeforeEach
  void found(@TempDir Path root) {
    group = new Group(root);
    group.found();
  }

  @AfterEach
  void stop() {
    group.close();
  }
}
