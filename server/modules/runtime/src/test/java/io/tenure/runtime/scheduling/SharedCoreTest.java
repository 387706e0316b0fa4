package io.tenure.runtime.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.OwnJvm;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedCoreTest {
  static final class OnAnotherSystem {
    private OnAnotherSystem() {}

    public static void main(String[] arguments) throws ClassNotFoundException {
      System.setProperty("os.name", "Mac OS X");
      Class.forName(SharedCore.class.getName() + "$Libc");
      System.out.println("core: " + SharedCore.stayHere());
    }
  }

  /** The JVM warns of a restricted method if anything is linked. */
  @Test
  void aHostInitialisesItsClassesOnAnotherSystem_noFunctionOfLinuxIsLinked(@TempDir Path folder)
      throws IOException {
    assertThat(OwnJvm.outputOf(OnAnotherSystem.class, folder))
        .contains("core: " + SharedCore.ANY)
        .doesNotContain("restricted method");
  }
}
