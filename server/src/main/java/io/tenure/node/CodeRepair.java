package io.tenure.node;

import io.tenure.runtime.Application;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mends what a failed turn has left broken for other objects. The jars' own classes are loaded
 * afresh. Anything else takes a new process, so the node then hands its work over and exits.
 */
final class CodeRepair {
  private static final Logger log = LoggerFactory.getLogger(CodeRepair.class);
  private static final Duration LOOK_INTERVAL = Duration.ofMillis(250);

  /** A caller may be able to do the damage at will, and fresh classes are slow for a while. */
  private static final Duration RELOAD_INTERVAL = Duration.ofMinutes(1);

  /** Completes, with the reason, if only a new process would help. */
  final CompletableFuture<String> failure = new CompletableFuture<>();

  private final Application types;
  private final Runnable afterReload;
  private final BooleanSupplier hasTooManyStuckTurns;
  private long nextReloadNanos;

  CodeRepair(
      Application types,
      Runnable afterReload,
      BooleanSupplier hasTooManyStuckTurns,
      long nowNanos) {
    this.types = types;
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
              while (!failure.isDone()) {
                LockSupport.parkNanos(LOOK_INTERVAL.toNanos());
                look(System.nanoTime());
              }
            });
  }

  void look(long nowNanos) {
    Optional<String> brokenClass = types.brokenSharedClass();
    if (brokenClass.isPresent()) {
      failure.complete("a turn has left " + brokenClass.get() + " unusable. Start this node again");
    } else if (hasTooManyStuckTurns.getAsBoolean()) {
      failure.complete("too many turns would not stop. Start this node again");
    } else if (types.isDamaged() && nowNanos - nextReloadNanos >= 0) {
      log.warn("A turn may have left static state broken. Reloading the object code");
      nextReloadNanos = nowNanos + RELOAD_INTERVAL.toNanos();
      types.reloadSparingEffects();
      afterReload.run();
    }
  }
}
