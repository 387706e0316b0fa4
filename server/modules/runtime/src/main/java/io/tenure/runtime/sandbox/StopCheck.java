package io.tenure.runtime.sandbox;

import io.tenure.runtime.Violation;
import io.tenure.runtime.scheduling.TurnThread;
import java.lang.classfile.TypeKind;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;

/** What the {@link Weaver} makes the user's code call. It is public for that reason only. */
public final class StopCheck {
  /** How many threads, or loaders with all theirs, have yet to stop; nearly always none. */
  private static volatile int stopping;

  private static final int ARRAY_HEADER_BYTES = 16;

  @SuppressWarnings("StaticAssignmentOfThrowable") // It is thrown in a full heap.
  private static final Error HOST_IS_ENDING = new Error("the host is ending");

  private static volatile boolean isAllStopped;

  private StopCheck() {}

  public static void check() {
    if (stopping != 0) {
      throwIfToldToStop(Thread.currentThread(), /* isAtLoop= */ false);
    }
  }

  public static void checkLoop() {
    if (stopping != 0) {
      throwIfToldToStop(Thread.currentThread(), /* isAtLoop= */ true);
    }
  }

  private static void throwIfToldToStop(Thread current, boolean isAtLoop) {
    if (isAllStopped) {
      throw HOST_IS_ENDING;
    } else if (current instanceof TurnThread thread) {
      thread.throwIfToldToStop(isAtLoop);
    } else if (OwnThreads.mustStop(current)) {
      throw new Violation("the code that started this thread has been reloaded");
    }
  }

  public static int checkArray(int length, int elementBytes) {
    long bytes = (long) length * elementBytes;
    if (bytes > LargeArrays.UNCHARGED_BYTES) {
      LargeArrays.admit((double) bytes);
    }
    return length;
  }

  /** For an array of arrays. Their headers count, since a billion empty ones are not free. */
  public static void checkArrays(int[] lengths, int elementBytes) {
    double arrays = 1;
    double bytes = 0;
    for (int i = 0; i < lengths.length && lengths[i] >= 0; i++) {
      double slotBytes = i == lengths.length - 1 ? elementBytes : Long.BYTES;
      bytes += arrays * (ARRAY_HEADER_BYTES + lengths[i] * slotBytes);
      arrays *= lengths[i];
    }
    LargeArrays.admit(bytes);
  }

  public static void checkNewInstance(Class<?> element, int length) {
    checkArray(length, AllocationChecks.bytesOf(TypeKind.from(element)));
  }

  public static void checkNewInstance(Class<?> element, int[] lengths) {
    checkArrays(lengths, AllocationChecks.bytesOf(TypeKind.from(element)));
  }

  public static void checkRepeat(String text, int count) {
    checkCapacity(count, text.length());
  }

  public static void checkConstruct(Constructor<?> constructor, Object[] arguments)
      throws InvocationTargetException {
    checkReflectiveCall(constructor, null, arguments);
  }

  public static void checkInvoke(Method method, Object receiver, Object[] arguments)
      throws InvocationTargetException {
    checkReflectiveCall(method, receiver, arguments);
  }

  private static void checkReflectiveCall(Executable target, Object receiver, Object[] arguments)
      throws InvocationTargetException {
    try {
      SizedMethods.checkReflectiveCall(target, receiver, arguments);
    } catch (Violation | OutOfMemoryError tooLarge) {
      throw new InvocationTargetException(tooLarge);
    }
  }

  /** For a method of the JDK. It fails as that method would in a full heap, and earns a strike. */
  public static int checkCapacity(int length, int elementBytes) {
    try {
      return checkArray(length, elementBytes);
    } catch (Violation tooLarge) {
      throw new OutOfMemoryError(tooLarge.getMessage());
    }
  }

  @SuppressWarnings("DoNotCallSuggester") // Only woven code calls it.
  public static void exit(int status) {
    throw new Violation("object code may not end the process");
  }

  public static void exit(Runtime runtime, int status) {
    exit(status);
  }

  /** The error is the one on which libraries fall back to plain Java. */
  @SuppressWarnings("DoNotCallSuggester") // Only woven code calls it.
  public static void load(String library) {
    throw new UnsatisfiedLinkError("object code may not load native code");
  }

  public static void load(Runtime runtime, String library) {
    load(library);
  }

  /** All object code in this process fails at its next check. There is no way back. */
  public static void stopAllCode() {
    isAllStopped = true;
    addStopping(1);
  }

  public static synchronized void addStopping(int threads) {
    stopping += threads;
  }
}
