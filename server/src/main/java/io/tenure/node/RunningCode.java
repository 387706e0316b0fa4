package io.tenure.node;

import com.sun.management.ThreadMXBean;
import io.tenure.host.hold.Holds;
import io.tenure.runtime.CodeGate;
import io.tenure.runtime.Failures;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.scheduling.TurnThread;
import io.tenure.wire.Death;
import io.tenure.wire.Hold;
import io.tenure.wire.Suspects;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Keeps held code from running, and knows whose code is to blame if this process has to end. */
final class RunningCode implements CodeGate {
  private static final Outcome ENDING = Outcome.notRun("its host is ending");
  private static final long HARMLESS_AFTER_NANOS =
      Duration.ofMillis(Will.JUST_BEGUN_MILLIS).toNanos();
  private static final long RECENT_NANOS = Duration.ofSeconds(5).toNanos();
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  /** The JVM counts nothing for a virtual thread, so an effect seems to allocate nothing. */
  private record Run(
      Kind kind,
      long suspect,
      long narrowed,
      Thread thread,
      long beganNanos,
      long allocatedBeforeBytes) {
    long allocatedBytes() {
      return THREADS.getThreadAllocatedBytes(thread.threadId()) - allocatedBeforeBytes;
    }

    boolean computes() {
      return thread instanceof TurnThread turn
          ? !turn.isWaiting()
          : thread.getState() == Thread.State.RUNNABLE;
    }
  }

  private record Ended(Run run, long atNanos) {}

  private final Holds holds;
  private final Supplier<Will> wills;
  private final long greedyBytes;
  private final Map<Thread, Run> running = new ConcurrentHashMap<>();

  /** What a run has taken may be missed only after its end, and by another thread. */
  private final Queue<Ended> greedy = new ArrayBlockingQueue<>(Holds.MOST_SUSPECTS);

  /** Hashes of the objects and methods that have lately got to their end. */
  private final int[] finished = new int[1 << 16];

  private volatile boolean isClosed;

  RunningCode(Holds holds, Supplier<Will> wills, long heapBytes) {
    this.holds = holds;
    this.wills = wills;
    this.greedyBytes = heapBytes / 16;
  }

  @Override
  public Outcome run(Kind kind, String object, String method, Supplier<Outcome> code) {
    long nowNanos = System.nanoTime();
    long suspect = Suspects.of(object, kind == Kind.EFFECT);
    long narrowed = Suspects.narrowed(suspect, method);
    Optional<Hold> hold =
        holds.on(suspect, object, nowNanos).or(() -> holds.on(narrowed, object, nowNanos));
    if (hold.isPresent()) {
      return Outcome.notRun("the " + Suspects.explain(hold.get()));
    }
    Thread thread = Thread.currentThread();
    var run =
        new Run(
            kind, suspect, narrowed, thread, nowNanos, THREADS.getCurrentThreadAllocatedBytes());
    int hash = Long.hashCode(narrowed);
    int index = hash & (finished.length - 1);
    Will will = wills.get();
    long beganMillis = System.currentTimeMillis();
    int systemId = thread instanceof TurnThread turn ? turn.systemId() : 0;
    int slot = will.begin(suspect, systemId, finished[index] == hash ? 0 : narrowed, beganMillis);
    try {
      Outcome outcome = watch(run, code);
      // Any other run may have stopped early, for want of its state or of another's answer.
      if (outcome instanceof Outcome.Returned || outcome instanceof Outcome.Rejected) {
        finished[index] = hash;
        holds.acquit(narrowed, nowNanos);
      }
      return outcome;
    } finally {
      will.end(slot, beganMillis);
    }
  }

  private Outcome watch(Run run, Supplier<Outcome> code) {
    running.put(run.thread, run);
    try {
      if (isClosed) {
        return ENDING;
      }
      Outcome outcome = code.get();
      if (wasGreedy(run, outcome)) {
        noteGreedy(run);
      }
      return isClosed ? ENDING : outcome;
    } catch (OutOfMemoryError e) {
      noteGreedy(run);
      throw e;
    } finally {
      running.remove(run.thread);
    }
  }

  private void noteGreedy(Run run) {
    var ended = new Ended(run, System.nanoTime());
    while (!greedy.offer(ended)) {
      greedy.poll();
    }
  }

  /** In a full heap any turn can run out of memory, so that alone says nothing about a turn. */
  private boolean wasGreedy(Run run, Outcome outcome) {
    if (run.kind == Kind.EFFECT) {
      return isClosed || Failures.isLackOfMemory(outcome);
    }
    return THREADS.getCurrentThreadAllocatedBytes() - run.allocatedBeforeBytes >= greedyBytes
        || (outcome instanceof Outcome.Harmed && Failures.isLackOfMemory(outcome));
  }

  /** A long effect shows that it is harmless well before its end. */
  void acquitLongRuns() {
    if (holds.hasDoubts()) {
      long nowNanos = System.nanoTime();
      running.values().stream()
          .filter(run -> nowNanos - run.beganNanos > HARMLESS_AFTER_NANOS)
          .forEach(run -> holds.acquit(run.narrowed, nowNanos));
    }
  }

  /** No code starts from now on, and none that is running has an outcome. It allocates nothing. */
  void close() {
    isClosed = true;
  }

  /** Whether any thread is in {@code System.exit}. A signal ends the JVM by another way. */
  boolean isExitCalled() {
    return Stream.concat(running.keySet().stream(), Thread.getAllStackTraces().keySet().stream())
        .anyMatch(RunningCode::callsExit);
  }

  private static boolean callsExit(Thread thread) {
    return Stream.of(thread.getStackTrace())
        .anyMatch(
            frame ->
                frame.getClassName().equals(Runtime.class.getName())
                    && frame.getMethodName().equals("exit"));
  }

  /** The code that may have ended this process in that way. What began last comes first. */
  List<Long> suspectsOf(Death.Cause cause) {
    long nowNanos = System.nanoTime();
    Stream<Run> suspects =
        cause == Death.Cause.OUT_OF_MEMORY ? takersOfMemory(nowNanos) : callersOfExit(nowNanos);
    return suspects
        .sorted(Comparator.comparingLong(run -> nowNanos - run.beganNanos))
        .map(Run::suspect)
        .distinct()
        .limit(Holds.MOST_SUSPECTS)
        .toList();
  }

  private Stream<Run> takersOfMemory(long nowNanos) {
    return Stream.concat(
        running.values().stream()
            .filter(
                it -> it.kind == Kind.TURN ? it.allocatedBytes() >= greedyBytes : it.computes()),
        greedy.stream().filter(it -> nowNanos - it.atNanos < RECENT_NANOS).map(Ended::run));
  }

  /** If a thread of the code's own has called it, all that is known is what has just begun. */
  private Stream<Run> callersOfExit(long nowNanos) {
    List<Run> callers = running.values().stream().filter(run -> callsExit(run.thread)).toList();
    return callers.isEmpty()
        ? running.values().stream().filter(run -> nowNanos - run.beganNanos < RECENT_NANOS)
        : callers.stream();
  }
}
