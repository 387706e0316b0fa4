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
 * it, and its {@link CrashReporter} or its next process reads it.
 */
final class Will {
  /** What ends a process without a word mostly does so at once. An operator is slower. */
  static final long JUST_BEGUN_MILLIS = 500;

  /** What a run has taken may be missed only after its end, and by another thread. */
  static final long RECENT_MILLIS = 5000;

  // The header says when the host was last known to live, and how it has ended.
  private static final int ALIVE_AT = 0;
  private static final int IS_REVOKED_AT = 8;
  private static final int CAUSE_AT = 9;
  private static final int IS_TOLD_AT = 10;
  private static final int CAUSE_NOTED_AT = 16;
  private static final int HEADER_BYTES = 64;

  // A slot starts with the time at which its run began, the negated time at which a greedy run
  // ended, or one of these two.
  private static final long FREE = 0;
  private static final long BEING_FILLED = Long.MAX_VALUE;
  private static final int SUSPECT_AT = 8;
  private static final int METHOD_AT = 16;
  private static final int THREAD_AT = 20;
  private static final int IS_UNTRIED_AT = 24;
  private static final int IS_BLAMED_AT = 25;
  private static final int SLOT_BYTES = 32;

  static final int SLOTS = 8192;
  static final int BYTES = HEADER_BYTES + SLOTS * SLOT_BYTES;

  /** Threads that were made one after another then write to different lines of the cache. */
  private static final int SLOTS_BETWEEN_THREADS = 5;

  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private record Run(
      int slot, long suspect, int method, int thread, boolean hasEnded, long ageMillis) {}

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
    int slot = takeSlot(wallMillis);
    memory.putLong(startOf(slot) + SUSPECT_AT, suspect);
    memory.putInt(startOf(slot) + METHOD_AT, method.hashCode());
    memory.putInt(startOf(slot) + THREAD_AT, thread);
    memory.put(startOf(slot) + IS_UNTRIED_AT, (byte) (isUntried ? 1 : 0));
    LONGS.setRelease(memory, startOf(slot), wallMillis);
    return slot;
  }

  /** If it finds none free, it takes that of the run which has been harmless for longest. */
  private int takeSlot(long wallMillis) {
    int first = (int) (Thread.currentThread().threadId() * SLOTS_BETWEEN_THREADS % SLOTS);
    int oldest = first;
    for (int probe = 0; probe < SLOTS; probe++) {
      int slot = (first + probe) % SLOTS;
      long stamp = (long) LONGS.getOpaque(memory, startOf(slot));
      boolean isFree = stamp == FREE || (stamp < 0 && wallMillis + stamp > RECENT_MILLIS);
      if (isFree && LONGS.compareAndSet(memory, startOf(slot), stamp, BEING_FILLED)) {
        return slot;
      }
      oldest = Math.abs(stamp) < Math.abs(memory.getLong(startOf(oldest))) ? slot : oldest;
    }
    LONGS.setVolatile(memory, startOf(oldest), BEING_FILLED);
    return oldest;
  }

  private static int startOf(int slot) {
    return HEADER_BYTES + slot * SLOT_BYTES;
  }

  /** A greedy run is blamed if the host soon runs out of memory. */
  void end(int slot, long beganMillis, boolean wasGreedy) {
    LONGS.compareAndSet(
        memory, startOf(slot), beganMillis, wasGreedy ? -System.currentTimeMillis() : FREE);
  }

  void blame(int slot) {
    memory.put(startOf(slot) + IS_BLAMED_AT, (byte) 1);
  }

  /** This closes the will, so it follows all blame. */
  void noteCause(Death.Cause cause) {
    memory.putLong(CAUSE_NOTED_AT, System.currentTimeMillis());
    VarHandle.fullFence();
    memory.put(CAUSE_AT, (byte) cause.getNumber());
  }

  boolean hasCause() {
    boolean hasCause = memory.get(CAUSE_AT) != Death.Cause.UNKNOWN_VALUE;
    VarHandle.fullFence();
    return hasCause;
  }

  /** The crash reporter has done what it could, so the host need wait no longer. */
  void noteTold() {
    memory.put(IS_TOLD_AT, (byte) 1);
  }

  boolean isTold() {
    return memory.get(IS_TOLD_AT) == 1;
  }

  /** Marks the code that the crashed thread may have been running. */
  void noteCrash(CrashReport crash) {
    List<Run> runs = runs().stream().filter(run -> !run.hasEnded).toList();
    List<Run> blamed =
        crash.isOnCarrier()
            ? effectsIn(crash, runs)
            : runs.stream().filter(run -> run.thread == crash.thread()).toList();
    if (!blamed.isEmpty()) {
      blamed.forEach(run -> blame(run.slot));
      noteCause(Death.Cause.CRASH);
    }
  }

  /** A report does not say which effect a carrier was running, but mostly shows its class. */
  private static List<Run> effectsIn(CrashReport crash, List<Run> runs) {
    List<Run> effects = runs.stream().filter(run -> Suspects.isEffect(run.suspect)).toList();
    List<Integer> classes = crash.runningClasses().stream().map(String::hashCode).toList();
    List<Run> shown = effects.stream().filter(run -> classes.contains(run.method)).toList();
    return shown.isEmpty() ? effects : shown;
  }

  /** For a host that has ended. One that has vanished counts as dead since it last ran. */
  Death.Builder death() {
    Stream<Long> suspects =
        hasCause()
            ? runs().stream().filter(this::isToBlame).map(Run::suspect)
            : runs().stream()
                .filter(this::mayHaveMadeItVanish)
                .map(run -> Suspects.narrowed(run.suspect, run.method));
    long endedMillis = hasCause() ? memory.getLong(CAUSE_NOTED_AT) : aliveMillis();
    return Death.newBuilder()
        .setAgeMillis(Math.clamp(System.currentTimeMillis() - endedMillis, 0, Integer.MAX_VALUE))
        .setCauseValue(memory.get(CAUSE_AT))
        .addAllSuspects(suspects.distinct().toList());
  }

  private boolean isToBlame(Run run) {
    return memory.get(startOf(run.slot) + IS_BLAMED_AT) == 1
        || (memory.get(CAUSE_AT) == Death.Cause.OUT_OF_MEMORY_VALUE
            && run.hasEnded
            && run.ageMillis <= RECENT_MILLIS);
  }

  private boolean mayHaveMadeItVanish(Run run) {
    return memory.get(IS_REVOKED_AT) == 0
        && memory.get(startOf(run.slot) + IS_UNTRIED_AT) == 1
        && !run.hasEnded
        && run.ageMillis <= JUST_BEGUN_MILLIS;
  }

  private List<Run> runs() {
    List<Run> runs = new ArrayList<>();
    for (int slot = 0; slot < SLOTS; slot++) {
      long stamp = memory.getLong(startOf(slot));
      if (stamp != FREE && stamp != BEING_FILLED) {
        runs.add(
            new Run(
                slot,
                memory.getLong(startOf(slot) + SUSPECT_AT),
                memory.getInt(startOf(slot) + METHOD_AT),
                memory.getInt(startOf(slot) + THREAD_AT),
                /* hasEnded= */ stamp < 0,
                aliveMillis() - Math.abs(stamp)));
      }
    }
    return runs;
  }
}
