package io.tenure.loop;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Consumer;

/**
 * Lets any thread see that another has been at one piece of work for too long. One thread at a time
 * may start and stop it. The stall recorder watches every stopwatch of the process.
 */
public final class Stopwatch {
  public static final long STUCK_NANOS = Duration.ofSeconds(2).toNanos();

  /** A thread, and the folder in which Linux describes it. Only the thread itself can find that. */
  public record Worker(Thread thread, Optional<Path> procFolder) {
    private static final ThreadLocal<Worker> CURRENT = ThreadLocal.withInitial(Worker::find);

    public static Worker current() {
      return CURRENT.get();
    }

    private static Worker find() {
      try {
        Path folder =
            Path.of("/proc").resolve(Files.readSymbolicLink(Path.of("/proc/thread-self")));
        return new Worker(Thread.currentThread(), Optional.of(folder));
      } catch (IOException | UnsupportedOperationException _) {
        return new Worker(Thread.currentThread(), Optional.empty());
      }
    }
  }

  /** A piece of work that has begun, or that is due to begin then. */
  public record Lap(Worker worker, long startedNanos) {}

  /** A piece of work that has ended, after 10 ms or more. */
  public record SlowLap(Worker worker, long nanos) {}

  private static final long SLOW_NANOS = Duration.ofMillis(10).toNanos();
  private static final int MOST_SLOW_LAPS = 64;

  private static final Set<Stopwatch> ALL = Collections.newSetFromMap(new WeakHashMap<>());

  private final Queue<SlowLap> slowLaps = new ArrayBlockingQueue<>(MOST_SLOW_LAPS);
  private volatile Lap lap;

  public Stopwatch() {
    synchronized (ALL) {
      ALL.add(this);
    }
  }

  public static List<Stopwatch> all() {
    synchronized (ALL) {
      return List.copyOf(ALL);
    }
  }

  public void start() {
    startAt(Worker.current(), System.nanoTime());
  }

  public void stop() {
    end(System.nanoTime());
    lap = null;
  }

  void startAt(Worker worker, long nanos) {
    lap = new Lap(worker, nanos);
  }

  /** Ends a piece of work. The next counts from when it is due, which may be in the future. */
  void restart(Worker worker, long nowNanos, long dueNanos) {
    end(nowNanos);
    startAt(worker, dueNanos);
  }

  /** The next piece of work begins, perhaps before it was due. */
  void startUnlessDue(Worker worker, long nowNanos) {
    Lap next = lap;
    if (next == null || next.startedNanos - nowNanos > 0) {
      startAt(worker, nowNanos);
    }
  }

  private void end(long nowNanos) {
    Lap ended = lap;
    if (ended != null && nowNanos - ended.startedNanos >= SLOW_NANOS) {
      slowLaps.offer(new SlowLap(ended.worker, nowNanos - ended.startedNanos));
    }
  }

  /** Passes on those since the last call. Any thread may call this. */
  public void takeSlowLaps(Consumer<SlowLap> each) {
    for (SlowLap slow = slowLaps.poll(); slow != null; slow = slowLaps.poll()) {
      each.accept(slow);
    }
  }

  /** Empty between two pieces of work. */
  public Optional<Lap> lap() {
    return Optional.ofNullable(lap);
  }

  public boolean isStuck() {
    Lap current = lap;
    return current != null && System.nanoTime() - current.startedNanos > STUCK_NANOS;
  }
}
