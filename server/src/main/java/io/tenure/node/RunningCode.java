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
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

    boolean waits() {
      Thread.State state = thread.getState();
      return state != Thread.State.RUNNABLE && state != Thread.State.TERMINATED;
    }
  }

  private final Holds holds;
  private final Will will;
  private final long greedyBytes;
  private final Map<Thread, Run> running = new ConcurrentHashMap<>();

  /**
   * When each suspect's latest greedy run ended. What a run has taken may be missed only after its
   * end, and by another thread.
   */
  private final Map<Long, Long> greedy = new ConcurrentHashMap<>();

  /** Hashes of the objects and methods that have lately got to their end. */
  private final int[] finished = new int[1 << 16];

  private volatile boolean isClosed;

  RunningCode(Holds holds, Will will, long heapBytes) {
    this.holds = holds;
    this.will = will;
    this.greedyBytes = heapBytes / 16;
  }

  @Override
  public Outcome run(Kind kind, String object, String method, Supplier<Outcome> code) {
    long nowNanos = System.nanoTime();
    long suspect = Suspects.of(object, kind == Kind.EFFECT);
    long narrowed = Suspects.narrowed(suspect, method.hashCode());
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
    long beganMillis = System.currentTimeMillis();
    int systemId = thread instanceof TurnThread turn ? turn.systemId() : 0;
    int slot = will.begin(suspect, method, systemId, finished[index] != hash, beganMillis);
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
    if (isClosed) {
      return ENDING;
    }
    running.put(run.thread, run);
    boolean wasGreedy = false;
    try {
      Outcome outcome = code.get();
      wasGreedy = wasGreedy(run, outcome);
      return isClosed ? ENDING : outcome;
    } catch (OutOfMemoryError e) {
      wasGreedy = true;
      throw e;
    } finally {
      // In a full heap this may throw. The run then stays where it is, and is found there.
      if (wasGreedy) {
        greedy.put(run.suspect, System.nanoTime());
      }
      running.remove(run.thread);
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

  /** Call it a few times a second. */
  void review() {
    long nowNanos = System.nanoTime();
    if (!isClosed) {
      greedy.values().removeIf(endedNanos -> nowNanos - endedNanos >= RECENT_NANOS);
    }
    // A long effect shows that it is harmless well before its end.
    if (holds.hasDoubts()) {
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

  /** All the code that may have ended this process in that way. */
  List<Long> suspectsOf(Death.Cause cause) {
    Stream<Long> suspects =
        cause == Death.Cause.OUT_OF_MEMORY
            ? takersOfMemory()
            : callersOfExit(System.nanoTime()).map(Run::suspect);
    return suspects.distinct().toList();
  }

  /**
   * A run that ends moves from the first of these to the second, so they are read in this order.
   */
  private Stream<Long> takersOfMemory() {
    List<Long> unfinished =
        running.values().stream()
            .filter(it -> it.kind == Kind.TURN ? it.allocatedBytes() >= greedyBytes : !it.waits())
            .map(Run::suspect)
            .toList();
    return Stream.concat(unfinished.stream(), greedy.keySet().stream());
  }

  /** If a thread of the code's own has called it, all that is known is what has just begun. */
  private Stream<Run> callersOfExit(long nowNanos) {
    List<Run> callers = running.values().stream().filter(run -> callsExit(run.thread)).toList();
    return callers.isEmpty()
        ? running.values().stream().filter(run -> nowNanos - run.beganNanos < RECENT_NANOS)
        : callers.stream();
  }
}
