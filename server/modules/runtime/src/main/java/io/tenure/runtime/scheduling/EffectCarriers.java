package io.tenure.runtime.scheduling;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.loop.Niceness;
import io.tenure.runtime.outgoing.EffectThreads;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Gives each effect a virtual thread, since most of them wait for the network. But a virtual thread
 * that computes keeps its carrier, which is the operating system's thread beneath it, and the JVM
 * has only one carrier for each core. So a watchdog adds carriers while virtual threads find none.
 * Those get a low priority, so that the host's loops keep their share of the cores.
 */
public final class EffectCarriers implements EffectThreads {
  private static final Duration PATIENCE = Duration.ofMillis(250);
  private static final int MOST_CARRIERS = 1024;
  private static final int MOST_WAKE_UPS = 16;
  private static final int NICENESS = 19;

  /** The scheduler of virtual threads is the whole JVM's. */
  public static final EffectCarriers OF_THIS_PROCESS = new EffectCarriers();

  private boolean isWatching;
  private volatile boolean hasAddedCarriers;

  private EffectCarriers() {}

  @Override
  public Runnable start(Runnable task) {
    startWatching();
    return VIRTUAL.start(
        () -> {
          if (hasAddedCarriers) {
            Niceness.set(Niceness.idOfThisThread(), NICENESS);
          }
          task.run();
        });
  }

  private synchronized void startWatching() {
    if (!isWatching) {
      isWatching = true;
      Thread.ofPlatform().name("effect-carriers").daemon().start(this::watch);
    }
  }

  private void watch() {
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int fewest = scheduler.getParallelism();
    try {
      while (true) {
        Thread.sleep(PATIENCE);
        int carriers = scheduler.getParallelism();
        int busy = scheduler.getMountedVirtualThreadCount();
        wakeCarriers(Math.min(carriers - busy, scheduler.getQueuedVirtualThreadCount()));
        if (busy >= carriers && carriers < MOST_CARRIERS && isStarved()) {
          hasAddedCarriers = true;
          scheduler.setParallelism(Math.min(2 * carriers, MOST_CARRIERS));
        } else if (carriers > fewest && busy < carriers / 4) {
          scheduler.setParallelism(Math.max(fewest, carriers / 2));
          hasAddedCarriers = carriers / 2 > fewest;
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * The JVM wakes a free carrier only when a virtual thread enters a queue that is empty. Those
   * that were queued before there were enough carriers would otherwise wait for one of the busy
   * ones. A new thread is given a queue at random, while the watchdog's own may be among the stuck
   * ones.
   */
  private static void wakeCarriers(long count) {
    for (long i = 0; i < Math.min(count, MOST_WAKE_UPS); i++) {
      Thread.ofPlatform().daemon().start(() -> Thread.startVirtualThread(() -> {}));
    }
  }

  private static boolean isStarved() throws InterruptedException {
    var hasRun = new CountDownLatch(1);
    Thread.startVirtualThread(hasRun::countDown);
    return !hasRun.await(PATIENCE.toMillis(), MILLISECONDS);
  }
}
