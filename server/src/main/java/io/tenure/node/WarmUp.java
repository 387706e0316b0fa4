package io.tenure.node;

import io.tenure.loop.CpuLoad;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a node that has just started plays its {@link Rehearsal}, and how long it counts as
 * <em>cold</em>.
 *
 * <p>A call costs a new JVM many times what it costs a warm one. So a cold edge tells balancers to
 * wait, and standbys hand no objects back to a cold host. Neither refuses anything, however: a
 * cluster in which every node is cold still serves.
 *
 * <p>The first rounds gain most, and the node is cold only during those. It plays the rest while it
 * has nothing better to do. On full cores it plays only those first rounds, and none while its
 * replicas are starting. Real calls warm it as well, so they end the rehearsal, and no round begins
 * while they are kept waiting. A long pause ends it too, since real work has then had the cores for
 * long enough, and the rehearsal's edge gives up clients that stay silent.
 */
final class WarmUp {
  private static final Logger log = LoggerFactory.getLogger(WarmUp.class);

  private static final int ROUNDS_WHILE_COLD = 80;
  private static final int ENOUGH_REAL_CALLS = 2000;

  /** A node has to be ready within ten seconds of its process's start, warm or not. */
  private static final Duration LONGEST_UNREADY = Duration.ofSeconds(8);

  /** For a machine whose cores are taken by other processes. */
  private static final Duration LONGEST_COLD = Duration.ofSeconds(20);

  /** Replicas that take longer are waiting for their peers or an operator, and need no core. */
  private static final Duration LONGEST_WAIT_FOR_REPLICAS = Duration.ofSeconds(5);

  private static final int CORES_FOR_BOTH = 4;

  private static final Duration POLL = Duration.ofMillis(50);

  /** A loop that takes longer to get to a task needs the cores for itself. */
  private static final Duration PROMPT = Duration.ofMillis(20);

  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(15);

  private final long startedNanos = System.nanoTime();
  private final Duration longestPause;
  private final Supplier<CpuLoad> cpuLoad;
  private volatile boolean isCold;
  private volatile boolean hasInvitedClients;

  /** A node that is not to warm up is never cold. */
  WarmUp(boolean isWanted) {
    this(isWanted, LONGEST_PAUSE, CpuLoad::current);
  }

  WarmUp(boolean isWanted, Duration longestPause, Supplier<CpuLoad> cpuLoad) {
    this.isCold = isWanted;
    this.longestPause = longestPause;
    this.cpuLoad = cpuLoad;
  }

  /** Any thread may ask. */
  boolean isCold() {
    return isCold && System.nanoTime() - startedNanos < LONGEST_COLD.toNanos();
  }

  /**
   * Whether the node should wait to say that it is ready. The fewer cores it gets, the longer its
   * rehearsal takes, and the more its clients and a rolling restart need it back.
   *
   * @param uptime how long ago the process was started
   */
  boolean holdsUpReadiness(Duration uptime) {
    return isCold() && uptime.compareTo(LONGEST_UNREADY) < 0;
  }

  /**
   * Whether balancers should leave the node's clients where they are, though it could serve. They
   * return all at once, and on full cores a cold edge serves a small part of them. After one no, it
   * always says no.
   *
   * @param areServedElsewhere other hosts have many calls for its objects, so other edges are up
   */
  boolean keepsClientsAway(boolean areServedElsewhere, boolean areReplicasStarting) {
    boolean lacksCores = areReplicasStarting && cpuLoad.get() == CpuLoad.FULL;
    if (!areServedElsewhere || !(isCold() || lacksCores)) {
      hasInvitedClients = true;
    }
    return !hasInvitedClients;
  }

  /**
   * Begins the rehearsal in the background.
   *
   * @param doReplicasNeedCores the node's replicas get the cores first, so that they vote no later
   * @param realCalls how many calls of real clients the node has had
   * @param realLoops those that serve these calls
   */
  void start(
      BooleanSupplier doReplicasNeedCores, DoubleSupplier realCalls, List<Executor> realLoops) {
    if (isCold) {
      Thread.ofPlatform()
          .name("warm-up")
          .daemon()
          .start(() -> run(doReplicasNeedCores, realCalls, realLoops));
    }
  }

  /** Whether the rehearsal can run beside replicas that are starting, without slowing them. */
  static boolean hasCoresToSpare() {
    return Runtime.getRuntime().availableProcessors() >= CORES_FOR_BOTH
        && CpuLoad.current() != CpuLoad.FULL;
  }

  private static boolean arePrompt(List<Executor> loops) throws InterruptedException {
    var unanswered = new CountDownLatch(loops.size());
    loops.forEach(loop -> loop.execute(unanswered::countDown));
    return unanswered.await(PROMPT.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void run(
      BooleanSupplier doReplicasNeedCores, DoubleSupplier realCalls, List<Executor> realLoops) {
    try {
      long polls = LONGEST_WAIT_FOR_REPLICAS.dividedBy(POLL);
      while (polls-- > 0 && doReplicasNeedCores.getAsBoolean()) {
        Thread.sleep(POLL);
      }
      try (var rehearsal = new Rehearsal()) {
        int rounds = 0;
        long playedNanos = System.nanoTime();
        while (rounds < Rehearsal.ROUNDS
            && realCalls.getAsDouble() < ENOUGH_REAL_CALLS
            && System.nanoTime() - playedNanos < longestPause.toNanos()) {
          isCold = rounds < ROUNDS_WHILE_COLD;
          boolean mayTakeCores =
              cpuLoad.get() != CpuLoad.FULL || (isCold() && !doReplicasNeedCores.getAsBoolean());
          if (mayTakeCores && (realCalls.getAsDouble() == 0 || arePrompt(realLoops))) {
            rehearsal.playRound();
            rounds++;
            playedNanos = System.nanoTime();
          } else {
            Thread.sleep(PAUSE);
          }
        }
      }
    } catch (IOException
        | InterruptedException
        | ExecutionException
        | TimeoutException
        | RuntimeException e) {
      log.warn("The warm-up has failed, so the first calls will be slower: {}", e.toString());
    } finally {
      isCold = false;
    }
  }
}
