package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.loading.UnpackedLibraries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShutdownTest {
  private Process node;

  /** Its hand-over lasts until its input ends, and its application's hook never returns. */
  static final class StandIn {
    private StandIn() {}

    public static void main(String[] args) throws IOException {
      var handedOver = new CompletableFuture<Void>();
      var never = new CompletableFuture<Void>();
      var otherEnds = new Thread(() -> System.out.println("another end"));
      Runtime.getRuntime().addShutdownHook(otherEnds);
      Path libraries = UnpackedLibraries.folder();
      Runnable hook =
          () -> {
            boolean wasHandedOver = handedOver.isDone();
            // Tenure's own hook runs beside this one, and gets time to do its work.
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
            sayAndAwait(
                wasHandedOver && Files.exists(libraries) ? "hook" : "hook at a wrong time", never);
          };
      Runtime.getRuntime().addShutdownHook(new Thread(hook));
      Shutdown.onSignal(() -> sayAndAwait("handing over", handedOver), otherEnds);
      System.out.println("ready");
      var _ = System.in.readAllBytes();
      handedOver.complete(null);
      never.join();
    }

    private static void sayAndAwait(String line, CompletableFuture<Void> end) {
      System.out.println(line);
      end.join();
    }
  }

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    node =
        new ProcessBuilder(
                java,
                "-Xlog:disable",
                "-Djava.io.tmpdir=" + folder,
                "-cp",
                System.getProperty("java.class.path"),
                StandIn.class.getName())
            .start();
    assertThat(node.inputReader().readLine()).isEqualTo("ready");
  }

  @AfterEach
  void kill() {
    node.destroyForcibly();
  }

  @Test
  void aNodeGetsTwoSignals_itHandsOverOnce_beforeAnyHookRuns_andNoHookKeepsItAlive()
      throws Exception {
    node.toHandle().destroy();
    assertThat(node.inputReader().readLine()).isEqualTo("handing over");
    node.toHandle().destroy();
    node.getOutputStream().close();

    assertThat(node.inputReader().lines()).containsExactly("hook");
    assertThat(node.waitFor()).isZero();
  }

  /** Once that command has returned, systemd signals the programs that turns have started too. */
  @Test
  void theServicesStopCommand_signalsTheNode_andReturnsOnlyOnceItHasEnded() throws Exception {
    String start = "ExecStop=-/bin/sh -c '";
    String command =
        Files.readAllLines(Path.of("../deploy/tenure.service")).stream()
            .filter(line -> line.startsWith(start))
            .map(line -> line.substring(start.length(), line.length() - 1).replace("$$", "$"))
            .findFirst()
            .orElseThrow();
    var builder = new ProcessBuilder("/bin/sh", "-c", command);
    builder.environment().put("MAINPID", Long.toString(node.pid()));

    Process stop = builder.start();
    assertThat(node.inputReader().readLine()).isEqualTo("handing over");
    node.getOutputStream().close();

    assertThat(stop.waitFor()).isZero();
    assertThat(node.toHandle().isAlive()).isFalse();
  }
}
