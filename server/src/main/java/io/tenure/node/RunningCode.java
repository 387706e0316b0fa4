package io.tenure.node;

import com.sun.management.ThreadMXBean;
import io.tenure.host.hold.Holds;
import io.tenure.runtime.CodeGate;
import io.tenure.runtime.Failures;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.scheduling.TurnThread;
import io.tenure.wire.Hold;
import io.tenure.wire.Suspects;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Keeps held code from running, and knows whose code is to blame if this process has to end. */
final class RunningCode implements CodeGate {
  private static final Outcome ENDING = Outcome.notRun("its host is ending");
  private static final int MOST_CAUSES = 16;
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  /** The JVM counts nothing for a virtual thread, so an effect seems to allocate nothing. */
  private record Run(
      Kind kind,
      int slot,
      long narrowed,
      Thread thread,
      long beganMillis,
      long allocatedBeforeBytes) {
    long allocatedBytes() {
      return THREADS.getThreadAllocatedBytes(thread.threadId()) - allocatedBeforeBytes;
    }

    long ageMillis() {
      return System.currentTimeMillis() - beganMillis;
    }
  }

  private final Holds holds;
  private final Will will;
  private final long greedyBytes;

  /** By their slots in the will. */
  private final AtomicReferenceArray<Run> running = new AtomicReferenceArray<>(Will.SLOTS);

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
        holds.mayHoldAny()
            ? holds.on(suspect, object, nowNanos).or(() -> holds.on(narrowed, object, nowNanos))
            : Optional.empty();
    if (hold.isPresent()) {
      return Outcome.notRun("the " + Suspects.explain(hold.get()));
    } else if (isClosed) {
      return ENDING;
    }
    Thread thread = Thread.currentThread();
    long beganMillis = System.currentTimeMillis();
    int systemId = thread instanceof TurnThread turn ? turn.systemId() : 0;
    int slot = will.begin(suspect, method, systemId, !holds.hasRun(narrowed), beganMillis);
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
    Outcome outcome =
        watch(new Run(kind, slot, narrowed, thread, beganMillis, allocatedBytes), code);
    // Any other run may have stopped early, for want of its state or of another's answer.
    if (outcome instanceof Outcome.Returned || outcome instanceof Outcome.Rejected) {

      holds.acquit(narrowed, nowNanos);
    }
    return outcome;
  }

  private Outcome watch(Run run, Supplier<Outcome> code) {
    running.lazySet(run.slot, run);
    boolean wasGreedy = false;
    try {
      Outcome outcome = code.get();
      wasGreedy = wasGreedy(run, outcome);
      return isClosed ? ENDING : outcome;
    } catch (Error e) {
      wasGreedy = isForLackOfMemory(e);
      throw e;
    } finally {
      will.end(run.slot, run.beganMillis, wasGreedy);
      running.compareAndSet(run.slot, run, null);
    }
  }

  /** The JDK wraps such an error, even twice, if it strikes as a class or a lambda is linked. */
  static boolean isForLackOfMemory(Throwable thrown) {
    Throwable cause = thrown;
    for (int depth = 0; depth < MOST_CAUSES && cause != null; depth++) {
      if (cause instanceof OutOfMemoryError) {
        return true;
      }
      cause = cause.getCause();
    }
    return false;
  }

  /** In a full heap any turn can run out of memory, so that alone says nothing about a turn. */
  private boolean wasGreedy(Run run, Outcome outcome) {
    if (run.kind == Kind.EFFECT) {
      return isClosed || Failures.isLackOfMemory(outcome);
    }
    return THREADS.getCurrentThreadAllocatedBytes() - run.allocatedBeforeBytes >= greedyBytes
        || (outcome instanceof Outcome.Harmed && Failures.isLackOfMemory(outcome));
  }

  private Stream<Run> runs() {
    return IntStream.range(0, Will.SLOTS).mapToObj(running::get).filter(Objects::nonNull);
  }

  /** A long effect shows that it is harmless well before its end. */
  void acquitLongRuns() {
    if (holds.hasDoubts()) {
      runs()
          .filter(run -> run.ageMillis() > Will.JUST_BEGUN_MILLIS)
          .forEach(run -> holds.acquit(run.narrowed, System.nanoTime()));
    }
  }

  /** No code starts from now on, and none that is running has an outcome. It allocates nothing. */
  void close() {
    isClosed = true;
  }

  /** Marks the runs that may be filling the heap. It allocates nothing. */
  void blameTakersOfMemory() {
    for (int slot = 0; slot < Will.SLOTS; slot++) {
      Run run = running.get(slot);
      if (run != null
          && (run.kind == Kind.TURN
              ? run.allocatedBytes() >= greedyBytes
              : run.thread.getState() == Thread.State.RUNNABLE)) {
        will.blame(slot);
      }
    }
  }

  /** Whether any thread is in {@code System.exit}. A signal ends the JVM by another way. */
  boolean isExitCalled() {
    return Stream.concat(runs().map(Run::thread), Thread.getAllStackTraces().keySet().stream())
        .anyMatch(RunningCode::callsExit);
  }

  private static boolean callsExit(Thread thread) {
    return Stream.of(thread.getStackTrace())
        .anyMatch(
            frame ->
                frame.getClassName().equals(Runtime.class.getName())
                    && frame.getMethodName().equals("exit"));
  }

  /** If a thread of the code's own has called it, all that is known is what has just begun. */
  void blameCallersOfExit() {
    List<Run> callers = runs().filter(run -> callsExit(run.thread)).toList();
    Stream<Run> blamed =
        callers.isEmpty()
            ? runs().filter(run -> run.ageMillis() < Will.RECENT_MILLIS)
            : callers.stream();
    blamed.forEach(run -> will.blame(run.slot));
  }
}
