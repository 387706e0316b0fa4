package io.tenure.kv;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.time.Duration;

/**
 * Gives the system back the pages that RocksDB has freed.
 *
 * <p>The GNU C library keeps a pool of memory for each thread. Many threads fill the block cache,
 * and each pool stays as large as its part of the cache has ever been. The JVM's {@code
 * TrimNativeHeapInterval} would do the same as this class, but warns at every start on other
 * systems. See journal/resident-memory.md.
 */
final class NativeHeap {
  private static final long INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

  /** Null unless the C library has it. */
  @SuppressWarnings("restricted")
  private static final MethodHandle TRIM =
      Linker.nativeLinker()
          .defaultLookup()
          .find("malloc_trim")
          .map(
              it ->
                  Linker.nativeLinker()
                      .downcallHandle(it, FunctionDescriptor.of(JAVA_INT, JAVA_LONG)))
          .orElse(null);

  private static long trimmedNanos = System.nanoTime();

  private NativeHeap() {}

  static synchronized void trimIfDue() {
    if (TRIM != null && System.nanoTime() - trimmedNanos >= INTERVAL_NANOS) {
      trimmedNanos = System.nanoTime();
      try {
        int _ = (int) TRIM.invokeExact(0L);
      } catch (Throwable e) {
        throw new LinkageError("malloc_trim", e);
      }
    }
  }
}
