package io.tenure.node;

import io.tenure.wire.ReporterOrders;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link CrashReporter} running beside this host, and gives it its orders. */
final class ReporterKeeper {
  private static final Logger log = LoggerFactory.getLogger(ReporterKeeper.class);

  private static final Duration LOOK_INTERVAL = Duration.ofMillis(100);
  private static final Duration RESTART_PAUSE = Duration.ofSeconds(10);

  /** They are meant for the node, and may name its heap, an agent or a port. */
  private static final Set<String> JVM_VARIABLES =
      Set.of("JDK_JAVA_OPTIONS", "JAVA_TOOL_OPTIONS", "_JAVA_OPTIONS");

  private volatile ReporterOrders orders;

  ReporterKeeper(ReporterOrders first) {
    orders = first;
    Thread.ofPlatform().name("crash-reporter").daemon().start(this::keep);
  }

  /** This never waits for the crash reporter. */
  synchronized void amend(UnaryOperator<ReporterOrders.Builder> change) {
    orders = change.apply(orders.toBuilder()).build();
  }

  private void keep() {
    while (true) {
      try {
        Process reporter = start();
        ReporterOrders given = null;
        do {
          if (!orders.equals(given)) {
            given = orders;
            given.writeDelimitedTo(reporter.getOutputStream());
            reporter.getOutputStream().flush();
          }
        } while (!reporter.waitFor(LOOK_INTERVAL));
      } catch (IOException | InterruptedException e) {
        log.warn("This host has no crash reporter: {}", e.toString());
      }
      LockSupport.parkNanos(RESTART_PAUSE.toNanos());
    }
  }

  private static Process start() throws IOException {
    var program =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xms2m",
            "-Xmx32m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:ActiveProcessorCount=1",
            "-XX:-UsePerfData",
            "--sun-misc-unsafe-memory-access=allow",
            "-cp",
            System.getProperty("java.class.path"),
            CrashReporter.class.getName());
    program.environment().keySet().removeAll(JVM_VARIABLES);
    return program.redirectOutput(Redirect.DISCARD).redirectError(Redirect.INHERIT).start();
  }
}
