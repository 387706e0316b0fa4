package io.tenure.runtime.loading;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.Jars;
import io.tenure.runtime.sandbox.OwnThreads;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The JDK starts its thread for timeouts once, so this needs a process of its own. */
class TimerThreadTest {
  private static final String USES_A_TIMEOUT =
      """
      public static Object run() {
        var answer = new CompletableFuture<String>();
        var result = answer.thenApply(text -> "callback " + text);
        answer.completeOnTimeout("ran", 1, TimeUnit.MILLISECONDS);
        return result.join();
      }
      """;

  @Test
  void retiredCodeWasTheFirstToUseATimeout_theNextVersionsCallbacksRun(@TempDir Path folder)
      throws Exception {
    Process host =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                TwoVersions.class.getName(),
                Jars.compile(folder, "App", USES_A_TIMEOUT).toString())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(host.getInputStream().readAllBytes(), UTF_8)).contains("2: callback ran");
  }

  static final class TwoVersions {
    private TwoVersions() {}

    public static void main(String[] arguments) throws ReflectiveOperationException {
      for (int version = 1; version <= 2; version++) {
        var loader = JarLoader.of(List.of(Path.of(arguments[0])));
        Thread.currentThread().setContextClassLoader(loader);
        System.out.println(version + ": " + loader.loadClass("App").getMethod("run").invoke(null));
        Thread.currentThread().setContextClassLoader(ClassLoader.getSystemClassLoader());
        OwnThreads.stopAllOf(loader);
      }
    }
  }
}
