package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(() -> sayAndAwait("hook, handed over: " + handedOver.isDone(), never)));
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
  void start() throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    node =
        new ProcessBuilder(
                java,
                "-Xlog:disable",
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

    assertThat(node.inputReader().lines()).containsExactly("hook, handed over: true");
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
