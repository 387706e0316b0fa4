package io.tenure.node;

import io.tenure.runtime.Application;
import java.io.FileInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mends what a failed turn has left broken for other objects. The jars' own classes are loaded
 * afresh. Anything else it can only report, so that the host stands aside. The node must not exit:
 * a caller who can do such damage on one host can do it on all of them.
 */
final class CodeRepair {
  private static final Logger log = LoggerFactory.getLogger(CodeRepair.class);
  private static final Duration LOOK_INTERVAL = Duration.ofMillis(250);

  /** A caller may be able to do the damage at will, and fresh classes are slow for a while. */
  private static final Duration RELOAD_INTERVAL = Duration.ofMinutes(1);

  /** Classes that are loaded while no descriptor is free may well break again. */
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

  private static final String STUCK =
      "too many turns would not stop. Restart this node, unless they end by themselves";

  private final Supplier<List<Application>> running;
  private final Runnable afterReload;
  private final BooleanSupplier hasTooManyStuckTurns;
  private long nextReloadNanos;

  /** It is kept here, because it outlasts the version that met it. */
  private Optional<String> brokenSharedClass = Optional.empty();

  private volatile Optional<String> impairment = Optional.empty();

  CodeRepair(
      Supplier<List<Application>> running,
      Runnable afterReload,
      BooleanSupplier hasTooManyStuckTurns,
      long nowNanos) {
    this.running = running;
    this.afterReload = afterReload;
    this.hasTooManyStuckTurns = hasTooManyStuckTurns;
    this.nextReloadNanos = nowNanos;
  }

  void start() {
    Thread.ofPlatform()
        .name("code-repair")
        .daemon()
        .start(
            () -> {
              while (true) {
                LockSupport.parkNanos(LOOK_INTERVAL.toNanos());
                look(System.nanoTime());
              }
            });
  }

  /** The damage that this cannot mend, and what to do about it. Any thread may ask. */
  Optional<String> impairment() {
    return impairment;
  }

  void look(long nowNanos) {
    brokenSharedClass =
        brokenSharedClass.or(
            () ->
                running.get().stream().flatMap(it -> it.brokenSharedClass().stream()).findFirst());
    Optional<String> found =
        brokenSharedClass
            .map(name -> "a turn has left " + name + " unusable. Restart this node")
            .or(() -> Optional.of(STUCK).filter(_ -> hasTooManyStuckTurns.getAsBoolean()));
    if (found.isPresent() && !found.equals(impairment)) {
      log.error("This host stands aside for others, because {}", found.get());
    }
    impairment = found;
    List<Application> damaged = running.get().stream().filter(Application::isDamaged).toList();
    if (!damaged.isEmpty() && nowNanos - nextReloadNanos >= 0) {
      log.warn("A turn may have left static state broken. Reloading the object code");
      nextReloadNanos = nowNanos + (canOpenAFile() ? RELOAD_INTERVAL : RETRY_INTERVAL).toNanos();
      damaged.forEach(Application::reloadSparingEffects);
      afterReload.run();
    }
  }

  private static boolean canOpenAFile() {
    try (var _ = new FileInputStream("/dev/null")) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
