package io.tenure.runtime.values;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import tools.jackson.databind.util.ClassUtil;

/**
 * A Kotlin property that is declared {@code by lazy}. It is neither stored nor sent, because a copy
 * works it out again. That would lose a random id, or what has been added to a lazily made list. So
 * once the property has a value, a writer checks that a copy would get the same. Until then it
 * checks what the property's code has captured, such as a parameter of the constructor.
 */
final class LazyProperty {
  private final Field field;
  private final DeclaredType anyType;

  LazyProperty(Field field) {
    this.field = field;
    this.anyType = new DeclaredTypes(field.getDeclaringClass().getClassLoader()).of(Object.class);
    field.setAccessible(true);
  }

  /** Throws {@link UnfitValue} if the owner has a value here that its copy would not have. */
  void requireSameInACopyOf(Object owner) {
    try {
      if ((hasValueIn(owner) || !capturedIn(owner).isEmpty()) && differsInACopyOf(owner)) {
        throw refusal(null);
      }
    } catch (InvocationTargetException e) {
      ClassUtil.throwIfError(e.getCause());
      throw refusal(e.getCause());
    } catch (ReflectiveOperationException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** The owner was made without arguments, so a parameter that it has captured is made up. */
  void requireNoCapturesIn(Object owner) {
    try {
      if (!capturedIn(owner).isEmpty()) {
        throw new UnfitValue(
                "it is lazy, and uses a constructor's argument that is not stored; let it use only properties")
            .within(field.getDeclaringClass(), name());
      }
    } catch (ReflectiveOperationException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  private boolean hasValueIn(Object owner) throws ReflectiveOperationException {
    return (Boolean) ask(owner, "isInitialized");
  }

  /** What the code of a property without a value holds, other than the owner. */
  @SuppressWarnings("ReferenceEquality")
  private List<Object> capturedIn(Object owner) throws ReflectiveOperationException {
    Object lazy = field.get(owner);
    List<Object> captured = new ArrayList<>();
    for (Field part : ClassLayout.fieldsOf(lazy.getClass())) {
      Object code = part.getName().equals("initializer") ? valueOf(part, lazy) : null;
      for (Field each : code == null ? List.<Field>of() : ClassLayout.fieldsOf(code.getClass())) {
        captured.add(valueOf(each, code));
      }
    }
    captured.removeIf(each -> each == owner);
    return captured;
  }

  private static Object valueOf(Field field, Object holder) throws IllegalAccessException {
    field.setAccessible(true);
    return field.get(holder);
  }

  private Object ask(Object owner, String method) throws ReflectiveOperationException {
    return field.getType().getMethod(method).invoke(field.get(owner));
  }

  /** The copy shares nothing with the owner, because the user's code may change it. */
  private boolean differsInACopyOf(Object owner) throws ReflectiveOperationException {
    try {
      Object copy = ValueReader.copyOf(owner, anyType);
      boolean hasValue = hasValueIn(owner);
      Object value = hasValue ? ask(owner, "getValue") : capturedIn(owner);
      Object again = hasValue ? ask(copy, "getValue") : capturedIn(copy);
      return !Objects.equals(value, again)
          && !Arrays.equals(
              ValueWriter.contentsOf(value, anyType), ValueWriter.contentsOf(again, anyType));
    } catch (UnfitValue | ByteSink.Full _) {
      // What could never be stored, such as a logger or a formatter, is taken for a cache.
      return false;
    }
  }

  private UnfitValue refusal(Throwable cause) {
    return new UnfitValue(
            "it is lazy, and a copy would work out another value; make it an ordinary property",
            cause)
        .within(field.getDeclaringClass(), name());
  }

  private String name() {
    return field.getName().replace("$delegate", "");
  }
}
