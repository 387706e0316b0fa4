package io.tenure.api;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;

/**
 * Names a generic type, which a class literal cannot:
 *
 * {@snippet :
 * private final Cell<List<String>> tags = cell("tags", new TypeOf<>() {}, List.of());
 * }
 */
public abstract class TypeOf<T> {
  protected TypeOf() {}

  /** The type that was named. */
  public final Type type() {
    if (getClass().getGenericSuperclass() instanceof ParameterizedType typeOf) {
      return typeOf.getActualTypeArguments()[0];
    }
    throw new IllegalStateException("TypeOf needs a type argument");
  }
}
