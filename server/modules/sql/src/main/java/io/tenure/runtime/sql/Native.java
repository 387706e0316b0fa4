package io.tenure.runtime.sql;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.Optional;

/**
 * Calls between Java and C, and access to native memory.
 *
 * <p>On the 64-bit platforms that Tenure runs on, a function's first six integers and pointers
 * travel in registers, and it ignores those that it does not declare. So one signature serves all
 * functions without a {@code double}. Only the low half of a C {@code int} means anything.
 */
final class Native {
  static final Linker LINKER = Linker.nativeLinker();

  private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final FunctionDescriptor SIGNATURE =
      FunctionDescriptor.of(
          JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle DOWNCALL = LINKER.downcallHandle(SIGNATURE);

  /** A function in C. */
  record Function(MemorySegment code) {
    long call(long a) {
      return call(a, 0, 0, 0, 0, 0);
    }

    long call(long a, long b) {
      return call(a, b, 0, 0, 0, 0);
    }

    long call(long a, long b, long c) {
      return call(a, b, c, 0, 0, 0);
    }

    long call(long a, long b, long c, long d) {
      return call(a, b, c, d, 0, 0);
    }

    long call(long a, long b, long c, long d, long e, long f) {
      try {
        return (long) DOWNCALL.invokeExact(code, a, b, c, d, e, f);
      } catch (Throwable thrown) {
        throw unchecked(thrown);
      }
    }

    /** For a function whose parameters end in "...", after so many fixed ones. It is slow. */
    long callVariadic(int fixed, long a, long b, long c, long d) {
      try {
        MethodHandle handle =
            LINKER.downcallHandle(SIGNATURE, Linker.Option.firstVariadicArg(fixed));
        return (long) handle.invokeExact(code, a, b, c, d, 0L, 0L);
      } catch (Throwable thrown) {
        throw unchecked(thrown);
      }
    }
  }

  /** A function in Java that C calls. If it throws anything, the JVM ends. */
  @FunctionalInterface
  interface Callback {
    long call(long a, long b, long c, long d, long e, long f);
  }

  private Native() {}

  static Optional<Function> ofCLibrary(String name) {
    return LINKER.defaultLookup().find(name).map(Function::new);
  }

  /** A pointer to the callback, which lasts as long as the process. */
  static long pointerTo(Callback callback) {
    try {
      MethodHandle handle =
          MethodHandles.lookup().findVirtual(Callback.class, "call", SIGNATURE.toMethodType());
      return LINKER.upcallStub(handle.bindTo(callback), SIGNATURE, Arena.global()).address();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Callback has no such method", e);
    }
  }

  /** A struct of 8-byte words, which lasts as long as the process. */
  static long struct(long... words) {
    return Arena.global().allocateFrom(JAVA_LONG, words).address();
  }

  static long getLong(long address) {
    return MEMORY.get(JAVA_LONG, address);
  }

  static void setLong(long address, long value) {
    MEMORY.set(JAVA_LONG, address, value);
  }

  static void setInt(long address, int value) {
    MEMORY.set(JAVA_INT, address, value);
  }

  /** The text up to a zero byte, which is empty for a null pointer. */
  static String getString(long address) {
    return address == 0 ? "" : MEMORY.getString(address);
  }

  static byte[] getBytes(long address, int length) {
    var bytes = new byte[length];
    MemorySegment.copy(MEMORY, JAVA_BYTE, address, bytes, 0, length);
    return bytes;
  }

  static void setBytes(long address, byte[] bytes, int start, int length) {
    MemorySegment.copy(bytes, start, MEMORY, JAVA_BYTE, address, length);
  }

  static RuntimeException unchecked(Throwable thrown) {
    if (thrown instanceof Error error) {
      throw error;
    }
    return thrown instanceof RuntimeException e ? e : new IllegalStateException(thrown);
  }
}
