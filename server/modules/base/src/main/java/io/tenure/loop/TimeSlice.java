package io.tenure.loop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/**
 * Decides which thread gets a busy core when one wakes.
 *
 * <p>Linux lets the running thread finish its slice of about 3 ms, unless the one that wakes has
 * asked for shorter slices. A write passes a dozen wake-ups, so those waits make its tail. Asking
 * needs no privilege, and gives the thread no larger share of the CPU. It does nothing before Linux
 * 6.12, or on other systems. See journal/the-tail-at-peak.md.
 */
public final class TimeSlice {
  public static final int SCHED_OTHER = 0;
  public static final int SCHED_BATCH = 3;

  private static final Duration BRIEF = Duration.ofNanos(300_000);
  private static final Duration LONG = Duration.ofMillis(5);

  // The first version of struct sched_attr.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int POLICY_AT = 4;
  private static final int FLAGS_AT = 8;
  private static final int NICENESS_AT = 16;
  private static final int SLICE_AT = 24;

  private static final long SCHED_FLAG_RESET_ON_FORK = 1;
  private static final long THIS_THREAD = 0;

  /** Of sched_setattr, for which most C libraries have no function. It is 0 if there is none. */
  private static final long SET_CALL =
      switch (System.getProperty("os.name") + " " + System.getProperty("os.arch")) {
        case "Linux amd64" -> 314;
        case "Linux aarch64" -> 274;
        default -> 0;
      };

  private static final long GET_CALL = SET_CALL + 1;

  private TimeSlice() {}

  public static boolean canBeChosen() {
    return SET_CALL != 0;
  }

  /** That thread then interrupts no other, and any may interrupt it, unless the kernel refuses. */
  public static void giveWay(long threadId, int niceness) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_INT, POLICY_AT, SCHED_BATCH);
      attributes.set(JAVA_INT, NICENESS_AT, niceness);
      attributes.set(JAVA_LONG, SLICE_AT, LONG.toNanos());
      var _ = call(SET_CALL, threadId, attributes, 0);
    }
  }

  /** The body of a thread that every commit passes, and that has little to do each time. */
  public static Runnable inBriefSlices(Runnable body) {
    return () -> {
      shorten(BRIEF);
      body.run();
    };
  }

  /** For the calling thread, and not for those that it starts. */
  public static void shorten(Duration slice) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      // An operator's own policy or raised priority would not pass on to further threads.
      if (read(attributes)
          && attributes.get(JAVA_INT, POLICY_AT) == SCHED_OTHER
          && attributes.get(JAVA_INT, NICENESS_AT) >= 0) {
        attributes.set(JAVA_LONG, FLAGS_AT, SCHED_FLAG_RESET_ON_FORK);
        attributes.set(JAVA_LONG, SLICE_AT, slice.toNanos());
        var _ = call(SET_CALL, THIS_THREAD, attributes, 0);
      }
    }
  }

  /** The calling thread's. It is zero where the system does not say. */
  static Duration current() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      return Duration.ofNanos(read(attributes) ? attributes.get(JAVA_LONG, SLICE_AT) : 0);
    }
  }

  private static boolean read(MemorySegment attributes) {
    return call(GET_CALL, THIS_THREAD, attributes, ATTRIBUTES_BYTES);
  }

  private static boolean call(long number, long threadId, MemorySegment attributes, long third) {
    try {
      return canBeChosen()
          && (long) Libc.SYSCALL.invokeExact(number, threadId, attributes, third, 0L) == 0;
    } catch (Throwable e) {
      LoggerFactory.getLogger(TimeSlice.class).debug("cannot ask for a thread's time slice", e);
      return false;
    }
  }

  private static final class Libc {
    @SuppressWarnings("restricted")
    static final MethodHandle SYSCALL =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(
                    JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
  }
}
