package io.tenure.runtime.script;

import io.tenure.runtime.Limits;
import io.tenure.runtime.outgoing.EffectRun;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A worker that runs many effects at once, on its one thread.
 *
 * <p>An effect that computes without a pause, or fills the heap, would take the others with it. So
 * the worker says whose code it is about to run, whenever that changes. If it then falls silent
 * while it uses CPU, or for long, that effect keeps the process to itself. If it dies, that effect
 * has failed, unless the process was killed. Either way the others start again in a new process,
 * which does not count as an attempt.
 */
final class EffectProcess {
  private static final Duration PING_INTERVAL = Duration.ofMillis(100);
  private static final Duration BLOCKING_CPU = Duration.ofMillis(500);
  private static final int MOST_SILENT_INTERVALS = 50;
  private static final int MOST_IDLE_INTERVALS = 600;

  /** Room for the largest event or result, and for the fields around it. */
  private static final int MOST_FRAME_BYTES = 2 * Limits.VALUE_BYTES;

  private static final int MOST_ID_BYTES = 20;

  private final Worker worker;
  private final Semaphore roomForBlocked;
  private final Consumer<String> blame;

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

  /** The host has no room for the next frame, so the silence is not the worker's fault. */
  private volatile boolean isHeldUp;

  private EffectProcess(Worker worker, Semaphore roomForBlocked, Consumer<String> blame) {
    this.blame = blame;
    this.worker = worker;
    this.roomForBlocked = roomForBlocked;
  }

  /** {@code blame} takes the name of an effect that has blocked or ended the process. */
  static EffectProcess watch(Worker worker, Semaphore roomForBlocked, Consumer<String> blame) {
    var process = new EffectProcess(worker, roomForBlocked, blame);
    Thread.ofPlatform().name("effects-in").daemon().start(process::listen);
    Thread.ofPlatform().name("effects-watch").daemon().start(process::watchForBlocking);
    return process;
  }

  /** One run of an effect in this process. Closing it aborts whatever is left of that run. */
  final class Attempt implements AutoCloseable {
    private final long id = ++lastId;
    private final BlockingQueue<EffectNews> news = new LinkedBlockingQueue<>();
    private final String effectName;

    private Attempt(String effectName) {
      this.effectName = effectName;
    }

    Frame.Builder frame(String kind) {
      return new Frame.Builder(kind).add(id);
    }

    /** The run may have waited long for this process or its pipe, so it is checked at the last. */
    void start(EffectRun run, Map<String, String> config) {
      sendLater(
          () -> {
            if (!run.progress().mayStart() || !isCurrent(id)) {
              news.add(new EffectNews.NotRun("the effect may no longer start here"));
              return frame("abort");
            }
            Frame.Builder start = frame("start").add(run.effect().className());
            start.add(run.effect().json()).add(run.effect().key()).add(run.epoch());
            config.forEach((name, value) -> start.add(name).add(value));
            return start;
          });
    }

    void send(String kind) {
      sendLater(() -> frame(kind));
    }

    void send(Frame.Builder frame) {
      sendLater(() -> frame);
    }

    void fail(String detail) {
      deliver(id, new EffectNews.Harm(detail));
    }

    EffectNews awaitNews() throws InterruptedException {
      return news.take();
    }

    @Override
    public void close() {
      send("abort");
      remove(id);
      for (EffectNews unread = news.poll(); unread != null; unread = news.poll()) {
        unread.close();
      }
    }
  }

  /** Returns null if the process takes no more effects. */
  synchronized Attempt admit(String effectName) {
    if (!admitsMore) {
      return null;
    }
    var attempt = new Attempt(effectName);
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

  private synchronized boolean isCurrent(long id) {
    return attempts.containsKey(id);
  }

  private synchronized boolean isIdle() {
    return attempts.isEmpty();
  }

  private synchronized void sendLater(Supplier<Frame.Builder> frame) {
    if (!sender.isShutdown()) {
      sender.execute(
          () -> {
            try {
              worker.send(frame.get());
            } catch (IOException _) {
              // The process has ended, and the listener deals with that.
            }
          });
    }
  }

  private void listen() {
    EffectNews forCulprit = new EffectNews.Harm("it ended its Node process");
    try {
      while (true) {
        receive(worker.input());
      }
    } catch (IOException _) {
      forCulprit =
          switch (worker.death()) {
            case OUT_OF_MEMORY -> new EffectNews.Harm("it ran out of memory");
            case KILLED -> new EffectNews.NotRun("the effect's Node process was killed");
            case OTHER -> forCulprit;
          };
    } catch (InterruptedException _) {
      forCulprit = new EffectNews.NotRun("the host has ended the effect's Node process");
    } finally {
      ended(forCulprit);
    }
  }

  /** Each frame holds one other, whose first field is an attempt's id. */
  private void receive(DataInputStream in) throws IOException, InterruptedException {
    in.skipNBytes(Integer.BYTES);
    int length = in.readInt();
    byte[] digits = in.readNBytes(Math.min(in.readInt(), MOST_ID_BYTES));
    long id = Long.parseLong(new String(digits, StandardCharsets.UTF_8));
    int restBytes = length - Integer.BYTES - digits.length;
    heardFrom(id, /* hasNews= */ restBytes > 0);
    if (restBytes > MOST_FRAME_BYTES) {
      in.skipNBytes(restBytes);
      deliver(
          id,
          new EffectNews.Harm(
              "an effect's result, step or event is larger than "
                  + (Limits.VALUE_BYTES >> 20)
                  + " MiB"));
    } else if (restBytes > 0) {
      awaitRoomFor(restBytes);
      deliver(id, EffectNews.Sent.readFrom(in, restBytes));
    }
  }

  private void awaitRoomFor(int frameBytes) throws InterruptedException {
    isHeldUp = true;
    EffectNews.Sent.reserve(frameBytes);
    isHeldUp = false;
  }

  private synchronized void heardFrom(long id, boolean hasNews) {
    if (id != runningId || !hasNews) {
      signsOfLife.incrementAndGet();
    }
    runningId = id;
  }

  private synchronized void deliver(long id, EffectNews news) {
    if (isCurrent(id)) {
      attempts.get(id).news.add(news);
    } else {
      news.close();
    }
  }

  private synchronized void ended(EffectNews forCulprit) {
    sender.shutdownNow();
    worker.close();
    if (forCulprit instanceof EffectNews.Harm) {
      blameRunningEffect();
    }
    evictBystanders();
    attempts.values().forEach(culprit -> culprit.news.add(forCulprit));
    notifyAll();
  }

  private synchronized void blameRunningEffect() {
    if (isCurrent(runningId)) {
      blame.accept(attempts.get(runningId).effectName);
    }
  }

  private synchronized void evictBystanders() {
    for (Attempt attempt : attempts.values()) {
      if (attempt.id != runningId) {
        attempt.news.add(new EffectNews.Evicted());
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
      blameRunningEffect();
      evictBystanders();
      worker.lowerPriority(Worker.LOWEST_PRIORITY);
      if (!roomForBlocked.tryAcquire()) {
        ended(new EffectNews.NotRun("too many effects compute without a pause"));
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
        sendLater(() -> new Frame.Builder("ping"));
      } else if ((!isHeldUp && ++silent > MOST_SILENT_INTERVALS)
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
