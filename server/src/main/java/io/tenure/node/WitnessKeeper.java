package io.tenure.node;

import io.tenure.wire.WitnessOrders;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link Witness} running beside this host, and gives it its orders. */
final class WitnessKeeper {
  private static final Logger log = LoggerFactory.getLogger(WitnessKeeper.class);

  private static final Duration LOOK_INTERVAL = Duration.ofMillis(100);
  private static final Duration RESTART_PAUSE = Duration.ofSeconds(10);

  /** They are meant for the node, and may name its heap, an agent or a port. */
  private static final Set<String> JVM_VARIABLES =
      Set.of("JDK_JAVA_OPTIONS", "JAVA_TOOL_OPTIONS", "_JAVA_OPTIONS");

  private volatile WitnessOrders orders;

  WitnessKeeper(WitnessOrders first) {
    orders = first;
    Thread.ofPlatform().name("witness").daemon().start(this::keep);
  }

  /** This never waits for the witness. */
  synchronized void amend(UnaryOperator<WitnessOrders.Builder> change) {
    orders = change.apply(orders.toBuilder()).build();
  }

  private void keep() {
    while (true) {
      try {
        Process witness = start();
        WitnessOrders given = null;
        do {
          if (!orders.equals(given)) {
            given = orders;
            given.writeDelimitedTo(witness.getOutputStream());
            witness.getOutputStream().flush();
          }
        } while (!witness.waitFor(LOOK_INTERVAL));
      } catch (IOException | InterruptedException e) {
        log.warn("This host has no witness to report a crash: {}", e.toString());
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
            Witness.class.getName());
    program.environment().keySet().removeAll(JVM_VARIABLES);
    return program.redirectOutput(Redirect.DISCARD).redirectError(Redirect.INHERIT).start();
  }
}
