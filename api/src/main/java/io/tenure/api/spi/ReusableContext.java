package io.tenure.api.spi;

/** The context in which {@link JsonMapping#VALUES} writes a value. */
public interface ReusableContext {
  /**
   * Whether it may write another value: the last has left nothing in it, and it knows just the
   * serializers that a new one would.
   */
  boolean isAsNew();
}
