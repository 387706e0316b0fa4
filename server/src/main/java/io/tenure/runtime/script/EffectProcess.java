package io.tenure.runtime.script;

import io.tenure.runtime.Violation;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A worker that runs many effects at once, on its one thread.
 *
 * <p>An effect that computes without a pause, or fills the heap, would take the others with it. So
 * the worker says whose code it is about to run, whenever that changes. If it then falls silent
 * while it uses CPU, or for long, that effect keeps the process to itself. If it dies, that effect
 * has failed. Either way the others start again in a new process, which does not count as an
 * attempt.
 */
final class EffectProcess {
  private static final Duration PING_INTERVAL = Duration.ofMillis(100);
  private static final Duration BLOCKING_CPU = Duration.ofMillis(500);
  private static final int MOST_SILENT_INTERVALS = 50;
  private static final int MOST_IDLE_INTERVALS = 600;
  private static final int MOST_UNREAD_NEWS = 64;

  /**
   * What an effect hears: a frame from its code, or the harm by which it has ended the process.
   * With neither, it has to start again elsewhere.
   */
  record News(Frame frame, String harm) {}

  private final Worker worker;
  private final Semaphore roomForBlocked;

  /** The pipe to a blocked worker fills up, and then holds up only this thread. */
  private final ExecutorService sender =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("effects-out").daemon().factory());

  private final Map<Long, Attempt> attempts = new HashMap<>();
  private long lastId;
  private boolean admitsMore = true;

  /** The attempt whose code the worker has last begun to run. */
  private long runningId;

  /** Answers to pings, and changes of the running effect. One effect's own news do not count. */
  private final AtomicLong signsOfLife = new AtomicLong();

  private EffectProcess(Worker worker, Semaphore roomForBlocked) {
    this.worker = worker;
    this.roomForBlocked = roomForBlocked;
  }

  static EffectProcess watch(Worker worker, Semaphore roomForBlocked) {
    var process = new EffectProcess(worker, roomForBlocked);
    Thread.ofPlatform().name("effects-in").daemon().start(process::listen);
    Thread.ofPlatform().name("effects-watch").daemon().start(process::watchForBlocking);
    return process;
  }

  /** One run of an effect in this process. Closing it aborts whatever is left of that run. */
  final class Attempt implements AutoCloseable {
    private final long id = ++lastId;
    private final BlockingQueue<News> news = new LinkedBlockingQueue<>();

    Frame.Builder frame(String kind) {
      return new Frame.Builder(kind).add(id);
    }

    void send(Frame.Builder frame) {
      sendLater(frame);
    }

    News awaitNews() throws InterruptedException {
      return news.take();
    }

    @Override
    public void close() {
      sendLater(frame("abort"));
      remove(id);
    }
  }

  /** Returns null if the process takes no more effects. */
  synchronized Attempt admit() {
    if (!admitsMore) {
      return null;
    }
    var attempt = new Attempt();
    attempts.put(attempt.id, attempt);
    return attempt;
  }

  synchronized void endOnceIdle() {
    admitsMore = false;
    remove(0);
  }

  private synchronized void remove(long id) {
    attempts.remove(id);
    if (!admitsMore && attempts.isEmpty()) {
      worker.stop();
    }
  }

  private synchronized boolean isIdle() {
    return attempts.isEmpty();
  }

  private synchronized void sendLater(Frame.Builder frame) {
    if (!sender.isShutdown()) {
      sender.execute(
          () -> {
            try {
              worker.send(frame);
            } catch (IOException _) {
              // The process has ended, and the listener deals with that.
            }
          });
    }
  }

  private void listen() {
    String harm = "it ended its Node process";
    try {
      while (true) {
        deliver(worker.receive().nested());
      }
    } catch (IOException _) {
      harm = worker.death() == Worker.Death.OUT_OF_MEMORY ? "it ran out of memory" : harm;
    } catch (Violation | InterruptedException e) {
      harm = e.getMessage();
    } finally {
      ended(harm);
    }
  }

  /** It waits while the effect has much unread news, so that endless printing fills no heap. */
  private synchronized void deliver(Frame frame) throws InterruptedException {
    long id = frame.number();
    if (id != runningId || !frame.hasMore()) {
      signsOfLife.incrementAndGet();
    }
    runningId = id;
    Attempt attempt = attempts.get(id);
    if (frame.hasMore() && attempt != null) {
      attempt.news.add(new News(frame, null));
      while (attempt.news.size() > MOST_UNREAD_NEWS && attempts.containsKey(id)) {
        wait(1);
      }
    }
  }

  private synchronized void ended(String harm) {
    sender.shutdownNow();
    worker.close();
    evictBystanders();
    attempts.values().forEach(culprit -> culprit.news.add(new News(null, harm)));
    notifyAll();
  }

  private synchronized void evictBystanders() {
    for (Attempt attempt : attempts.values()) {
      if (attempt.id != runningId) {
        attempt.news.add(new News(null, null));
      }
    }
    attempts.keySet().removeIf(id -> id != runningId);
    endOnceIdle();
  }

  private void watchForBlocking() {
    try {
      if (!awaitBlocking()) {
        endOnceIdle();
        return;
      }
      evictBystanders();
      worker.lowerPriority(Worker.LOWEST_PRIORITY);
      if (!roomForBlocked.tryAcquire()) {
        ended("it computes without a pause, and too many other effects do");
        return;
      }
      awaitEnd();
      roomForBlocked.release();
    } catch (InterruptedException _) {
      worker.stop();
    }
  }

  /** Returns false if the process has ended instead, or has long been idle. */
  private boolean awaitBlocking() throws InterruptedException {
    long heardBefore = -1;
    long cpuWhenHeardNanos = 0;
    int silent = 0;
    for (int idle = 0; worker.isUsable() && idle < MOST_IDLE_INTERVALS; ) {
      long heard = signsOfLife.get();
      if (heard != heardBefore) {
        idle = isIdle() && heard == heardBefore + 1 ? idle + 1 : 0;
        heardBefore = heard;
        silent = 0;
        cpuWhenHeardNanos = worker.totalCpuNanos();
        sendLater(new Frame.Builder("ping"));
      } else if (++silent > MOST_SILENT_INTERVALS
          || worker.totalCpuNanos() - cpuWhenHeardNanos >= BLOCKING_CPU.toNanos()) {
        return true;
      }
      Thread.sleep(PING_INTERVAL);
    }
    return false;
  }

  private synchronized void awaitEnd() throws InterruptedException {
    while (!sender.isShutdown()) {
      wait();
    }
  }
}
