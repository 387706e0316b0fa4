package io.tenure.runtime.scheduling;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

/** It has a process of its own, because the carriers belong to the whole JVM. */
class AllCarriersTakenTest {
  private static final int EFFECTS = 1025;
  private static final int SOME_NEVER_STARTED = 3;

  /** Expected to fail: see journal/bugs/busy-effects-stop-all-others.md. */
  @Test
  void moreEffectsKeepTheirCarriersThanThereCanBe_allOfThemStart_expectedToFail()
      throws IOException, InterruptedException {
    int exit =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Djdk.virtualThreadScheduler.parallelism=512",
                "-cp",
                System.getProperty("java.class.path"),
                Effects.class.getName())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start()
            .waitFor();

    assertThat(exit).isEqualTo(SOME_NEVER_STARTED);
  }

  /** A native sleep keeps a carrier just as computing does, but takes no core from other tests. */
  static final class Effects {
    private Effects() {}

    @SuppressWarnings("restricted")
    public static void main(String[] arguments) throws InterruptedException {
      Linker linker = Linker.nativeLinker();
      MethodHandle sleep =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("sleep"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT));
      var started = new CountDownLatch(EFFECTS);
      for (int i = 0; i < EFFECTS; i++) {
        var _ = EffectCarriers.OF_THIS_PROCESS.start(() -> keepCarrier(started, sleep));
      }
      Runtime.getRuntime().halt(started.await(3, SECONDS) ? 0 : SOME_NEVER_STARTED);
    }

    private static void keepCarrier(CountDownLatch started, MethodHandle sleep) {
      started.countDown();
      try {
        var _ = (int) sleep.invokeExact(3600);
      } catch (Throwable e) {
        throw new AssertionError(e);
      }
    }
  }
}
