package io.tenure.node;

import io.tenure.wire.Death;
import io.tenure.wire.Suspects;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A table of the code that a host is running, in memory that outlives its process. The host writes
 * it, and its {@link Witness} or its next process reads it.
 */
final class Will {
  /** What ends a process without a word mostly does so at once. An operator is slower. */
  static final long JUST_BEGUN_MILLIS = 500;

  // The header has the time at which the host was last known to live, and whether it has stopped.
  private static final int ALIVE_AT = 0;
  private static final int IS_REVOKED_AT = 8;
  private static final int HEADER_BYTES = 64;

  // A slot starts with the time at which its run began, or with one of these two.
  private static final long FREE = 0;
  private static final long BEING_FILLED = Long.MAX_VALUE;
  private static final int SUSPECT_AT = 8;
  private static final int METHOD_AT = 16;
  private static final int THREAD_AT = 20;
  private static final int IS_UNTRIED_AT = 24;
  private static final int HAS_CRASHED_AT = 25;
  private static final int SLOT_BYTES = 32;

  static final int SLOTS = 8192;
  static final int BYTES = HEADER_BYTES + SLOTS * SLOT_BYTES;

  private static final int MOST_PROBES = 64;

  /** Threads that were made one after another then write to different lines of the cache. */
  private static final int SLOTS_BETWEEN_THREADS = 5;

  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private record Run(int slot, long suspect, int method, int thread, long ageMillis) {}

  private final ByteBuffer memory;

  /** The memory is direct, and has {@link #BYTES}. */
  Will(ByteBuffer memory) {
    this.memory = memory;
  }

  void noteAlive(long wallMillis) {
    memory.putLong(ALIVE_AT, wallMillis);
  }

  /** For a host that stops in order. Whatever it still runs is not to blame for that. */
  void revoke() {
    memory.put(IS_REVOKED_AT, (byte) 1);
  }

  long aliveMillis() {
    return memory.getLong(ALIVE_AT);
  }

  /**
   * Returns the run's slot. Any thread may call this.
   *
   * @param thread the operating system's number for it, or 0 for a virtual one
   * @param isUntried whether this method of this object has yet to get to its end in this process
   */
  int begin(long suspect, String method, int thread, boolean isUntried, long wallMillis) {
    int slot = takeSlot();
    memory.putLong(slot + SUSPECT_AT, suspect);
    memory.putInt(slot + METHOD_AT, method.hashCode());
    memory.putInt(slot + THREAD_AT, thread);
    memory.put(slot + IS_UNTRIED_AT, (byte) (isUntried ? 1 : 0));
    LONGS.setRelease(memory, slot, wallMillis);
    return slot;
  }

  /** If it finds none free, it takes that of the run which has been harmless for longest. */
  private int takeSlot() {
    long first = Thread.currentThread().threadId() * SLOTS_BETWEEN_THREADS;
    int oldest = slotAt(first);
    for (int probe = 0; probe < MOST_PROBES; probe++) {
      int slot = slotAt(first + probe);
      long beganMillis = (long) LONGS.getOpaque(memory, slot);
      if (beganMillis == FREE && LONGS.compareAndSet(memory, slot, FREE, BEING_FILLED)) {
        return slot;
      }
      oldest = beganMillis != FREE && beganMillis < memory.getLong(oldest) ? slot : oldest;
    }
    LONGS.setVolatile(memory, oldest, BEING_FILLED);
    return oldest;
  }

  private static int slotAt(long index) {
    return HEADER_BYTES + (int) (index % SLOTS) * SLOT_BYTES;
  }

  void end(int slot, long beganMillis) {
    LONGS.compareAndSet(memory, slot, beganMillis, FREE);
  }

  /** Marks the code that the crashed thread may have been running. */
  void noteCrash(CrashReport crash) {
    List<Run> runs = runs();
    List<Run> blamed =
        crash.isOnCarrier()
            ? effectsIn(crash, runs)
            : runs.stream().filter(run -> run.thread == crash.thread()).toList();
    blamed.forEach(run -> memory.put(run.slot + HAS_CRASHED_AT, (byte) 1));
  }

  /** A report does not say which effect a carrier was running, but mostly shows its class. */
  private static List<Run> effectsIn(CrashReport crash, List<Run> runs) {
    List<Run> effects = runs.stream().filter(run -> Suspects.isEffect(run.suspect)).toList();
    List<Integer> classes = crash.runningClasses().stream().map(String::hashCode).toList();
    List<Run> shown = effects.stream().filter(run -> classes.contains(run.method)).toList();
    return shown.isEmpty() ? effects : shown;
  }

  /** The cause and the suspects, for a host that has ended. */
  Death.Builder death() {
    List<Long> crashed = runsThat(HAS_CRASHED_AT).map(Run::suspect).distinct().toList();
    if (!crashed.isEmpty()) {
      return Death.newBuilder().setCause(Death.Cause.CRASH).addAllSuspects(crashed);
    }
    List<Long> untried =
        runsThat(IS_UNTRIED_AT)
            .filter(run -> run.ageMillis <= JUST_BEGUN_MILLIS && memory.get(IS_REVOKED_AT) == 0)
            .map(run -> Suspects.narrowed(run.suspect, run.method))
            .distinct()
            .toList();
    return Death.newBuilder().setCause(Death.Cause.UNKNOWN).addAllSuspects(untried);
  }

  private Stream<Run> runsThat(int flagAt) {
    return runs().stream().filter(run -> memory.get(run.slot + flagAt) == 1);
  }

  private List<Run> runs() {
    List<Run> runs = new ArrayList<>();
    for (int slot = HEADER_BYTES; slot < BYTES; slot += SLOT_BYTES) {
      long beganMillis = memory.getLong(slot);
      if (beganMillis != FREE && beganMillis != BEING_FILLED) {
        runs.add(
            new Run(
                slot,
                memory.getLong(slot + SUSPECT_AT),
                memory.getInt(slot + METHOD_AT),
                memory.getInt(slot + THREAD_AT),
                aliveMillis() - beganMillis));
      }
    }
    return runs;
  }
}
