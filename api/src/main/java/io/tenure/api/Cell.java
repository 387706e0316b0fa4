package io.tenure.api;

import java.util.function.UnaryOperator;

/** One durable value, which may be null. It is read and written whole, so keep it small. */
public interface Cell<T> extends Versioned<T, Cell<T>> {
  /** A copy of the value last set, or of the initial one. */
  T get();

  /** Replaces the value. */
  void set(T value);

  /** Replaces the value with what {@code change} makes of it, and returns the new one. */
  default T update(UnaryOperator<T> change) {
    T value = change.apply(get());
    set(value);
    return value;
  }
}
