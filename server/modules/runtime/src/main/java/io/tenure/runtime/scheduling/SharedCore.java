package io.tenure.runtime.scheduling;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/**
 * Keeps a turn's thread and its worker or deep thread on one core, on Linux. Elsewhere it does
 * nothing.
 *
 * <p>Only one of the two runs at a time, but the kernel does not know that, and wakes each on
 * another core. If that core is idle, waking it takes about 100 microseconds on a virtual machine.
 * If it is busy, the wait is milliseconds. On one core, each simply takes over from the other. See
 * journal/typescript.md.
 */
public final class SharedCore {
  public static final int ANY = -1;

  private static final int THIS_THREAD = 0;
  private static final int MOST_CORES = 1_024;
  private static final long MASK_BYTES = MOST_CORES / Byte.SIZE;
  private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

  /** The C library has had a function for this system call only since 2025. */
  private static final Map<String, Long> SCHED_SETATTR = Map.of("amd64", 314L, "aarch64", 274L);

  private static final long SHORTEST_SLICE_NANOS = 100_000;

  private SharedCore() {}

  /** Keeps this thread on its present core, and returns that core, or {@link #ANY}. */
  public static int stayHere() {
    try {
      int core = IS_LINUX ? (int) Libc.GET_CPU.invokeExact() : ANY;
      confine(THIS_THREAD, core);
      return core;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  public static void moveFreely() {
    confine(THIS_THREAD, ANY);
  }

  /** A failure costs only speed, and so is ignored. */
  public static void confine(int threadId, int core) {
    try {
      if (IS_LINUX && core < MOST_CORES) {
        MemorySegment mask = core == ANY ? Libc.HOSTS_CORES : Libc.SINGLE_CORES[core];
        int _ = (int) Libc.SET_AFFINITY.invokeExact(threadId, MASK_BYTES, mask);
      }
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * From Linux 6.12 on, a thread with short time slices gets its core sooner, but no more often.
   */
  public static void shortenSlices(int threadId) {
    Long call = IS_LINUX ? SCHED_SETATTR.get(System.getProperty("os.arch")) : null;
    try (var arena = Arena.ofConfined()) {
      if (call != null) {
        MemorySegment attributes = arena.allocate(48, Long.BYTES);
        attributes.set(JAVA_INT, 0, 48);
        attributes.set(JAVA_LONG, 24, SHORTEST_SLICE_NANOS);
        long _ = (long) Libc.SYSCALL.invokeExact(call.longValue(), threadId, attributes, 0);
      }
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  /** A host initialises it on every system, with all the runtime's other classes. */
  private static final class Libc {
    static final MethodHandle GET_CPU =
        link("sched_getcpu", FunctionDescriptor.of(JAVA_INT), Linker.Option.critical(false));
    static final MethodHandle GET_AFFINITY =
        link("sched_getaffinity", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
    static final MethodHandle SET_AFFINITY =
        link("sched_setaffinity", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
    static final MethodHandle SYSCALL =
        link(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT),
            Linker.Option.firstVariadicArg(1));

    static final MemorySegment HOSTS_CORES = Arena.global().allocate(MASK_BYTES, Long.BYTES);
    static final MemorySegment[] SINGLE_CORES = new MemorySegment[MOST_CORES];

    static {
      for (int core = 0; core < MOST_CORES; core++) {
        SINGLE_CORES[core] = Arena.global().allocate(MASK_BYTES, Long.BYTES);
        SINGLE_CORES[core].setAtIndex(JAVA_LONG, core / Long.SIZE, 1L << (core % Long.SIZE));
      }
      try {
        if (IS_LINUX) {
          int pid = (int) ProcessHandle.current().pid();
          int _ = (int) GET_AFFINITY.invokeExact(pid, MASK_BYTES, HOSTS_CORES);
        }
      } catch (Throwable e) {
        throw new IllegalStateException(e);
      }
    }

    /** Null on other systems, which lack these functions. */
    private static MethodHandle link(
        String name, FunctionDescriptor type, Linker.Option... options) {
      Linker linker = Linker.nativeLinker();
      return IS_LINUX
          ? linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type, options)
          : null;
    }
  }
}
