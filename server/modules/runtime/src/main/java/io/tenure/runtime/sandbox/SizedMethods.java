package io.tenure.runtime.sandbox;

import java.lang.reflect.Array;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** The JDK's methods that are told how much to allocate. */
final class SizedMethods {
  /** Those whose only parameter is a number of elements, and the bytes of an element. */
  private static final Map<Pattern, Integer> ELEMENT_BYTES =
      Map.of(
          Pattern.compile(
              "java/lang/String(Builder|Buffer)\\.(<init>|ensureCapacity|setLength)"
                  + "|java/io/ByteArrayOutputStream\\.<init>|java/nio/ByteBuffer\\.allocate"),
          1,
          Pattern.compile(
              "java/nio/(Int|Float)Buffer\\.allocate"
                  + "|java/util/concurrent/atomic/AtomicIntegerArray\\.<init>"),
          4,
          Pattern.compile(
              "java/nio/(Long|Double)Buffer\\.allocate"
                  + "|java/util/concurrent/atomic/Atomic(Long|Reference)Array\\.<init>"
                  + "|java/util/(concurrent/)?\\w*(List|Vector|ArrayDeque|PriorityQueue"
                  + "|ArrayBlockingQueue|HashMap|HashSet|Hashtable)"
                  + "\\.(<init>|ensureCapacity|setSize|new\\w+)"),
          8);

  private SizedMethods() {}

  /** The method is named as in {@code java/util/ArrayList.<init>}, and takes one int. */
  static Optional<Integer> elementBytesOf(String method) {
    return ELEMENT_BYTES.entrySet().stream()
        .filter(sized -> sized.getKey().matcher(method).matches())
        .map(Map.Entry::getValue)
        .findAny();
  }

  /** Makes the check that {@link AllocationChecks} would have woven in before a direct call. */
  static void checkReflectiveCall(Executable target, Object receiver, Object[] arguments) {
    if (target == null || arguments == null || arguments.length != target.getParameterCount()) {
      return;
    }
    Class<?> owner = target.getDeclaringClass();
    String name = target instanceof Method ? target.getName() : "<init>";
    if (arguments.length == 1 && arguments[0] instanceof Integer size) {
      if (name.equals("repeat") && receiver instanceof String text) {
        StopCheck.checkRepeat(text, size);
      } else if (size > LargeArrays.UNCHARGED_BYTES / Long.BYTES
          && target.getParameterTypes()[0] == int.class) {
        elementBytesOf(owner.getName().replace('.', '/') + "." + name)
            .ifPresent(bytes -> StopCheck.checkCapacity(size, bytes));
      }
    } else if (arguments.length == 2 && arguments[0] != null) {
      if (owner == Array.class && name.equals("newInstance")) {
        checkNewArray(arguments[0], arguments[1]);
      } else if (owner == Arrays.class && name.equals("copyOf")) {
        checkNewArray(arguments[0].getClass().componentType(), arguments[1]);
      }
    }
  }

  private static void checkNewArray(Object element, Object size) {
    if (element instanceof Class<?> type && size instanceof Integer length) {
      StopCheck.checkNewInstance(type, length);
    } else if (element instanceof Class<?> type && size instanceof int[] lengths) {
      StopCheck.checkNewInstance(type, lengths);
    }
  }
}
