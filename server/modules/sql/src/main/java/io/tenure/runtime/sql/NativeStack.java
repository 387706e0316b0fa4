package io.tenure.runtime.sql;

import java.lang.foreign.Arena;

/**
 * How much of one thread's stack is left. Java survives a full stack, but the process ends if that
 * happens in C, or in a callback from C.
 *
 * <p>Java has no way to read the stack pointer. But {@code dl_iterate_phdr} passes its callback the
 * address of a local variable, and returns the low half of the callback's result. With {@code labs}
 * as the callback, that is the low half of an address on the stack. Where the C library lacks these
 * functions, as on macOS, the stack always counts as empty.
 */
final class NativeStack {
  private static final Native.Function ITERATE = Native.ofCLibrary("dl_iterate_phdr").orElse(null);
  private static final Native.Function GET_ATTRIBUTES =
      Native.ofCLibrary("pthread_getattr_np").orElse(null);
  private static final long IDENTITY = function("labs").code().address();
  private static final Native.Function ADVISE = function("madvise");
  private static final int ATTRIBUTES_BYTES = 256;
  private static final int MADV_DONTNEED = 4;
  private static final long MIB = 1 << 20;
  private static final ThreadLocal<NativeStack> OF_THREAD =
      ThreadLocal.withInitial(NativeStack::new);

  private final boolean isKnown =
      ITERATE != null && GET_ATTRIBUTES != null && !Thread.currentThread().isVirtual();
  private long lowestAddress;
  private long sizeBytes = Integer.MAX_VALUE;

  private NativeStack() {
    if (isKnown) {
      try (Arena arena = Arena.ofConfined()) {
        long attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES).address();
        long results = arena.allocate(2 * Long.BYTES, Long.BYTES).address();
        if ((int) GET_ATTRIBUTES.call(function("pthread_self").call(0), attributes) != 0) {
          throw new IllegalStateException("the thread's stack cannot be found");
        }
        function("pthread_attr_getstack").call(attributes, results, results + Long.BYTES);
        function("pthread_attr_destroy").call(attributes);
        lowestAddress = Native.getLong(results);
        sizeBytes = Native.getLong(results + Long.BYTES);
      }
    }
  }

  /** No other thread may use it. */
  static NativeStack ofThisThread() {
    return OF_THREAD.get();
  }

  long sizeBytes() {
    return sizeBytes;
  }

  long leftBytes() {
    return isKnown
        ? Integer.toUnsignedLong((int) (ITERATE.call(IDENTITY) - lowestAddress))
        : sizeBytes;
  }

  /** Gives back the memory that deep recursion has left behind, but for the nearest MiB or two. */
  void releaseUnusedMemory() {
    if (isKnown) {
      ADVISE.call(lowestAddress, (leftBytes() / MIB - 1) * MIB, MADV_DONTNEED);
    }
  }

  private static Native.Function function(String name) {
    return Native.ofCLibrary(name).orElseThrow();
  }
}
