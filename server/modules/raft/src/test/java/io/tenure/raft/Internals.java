package io.tenure.raft;

import java.lang.reflect.Field;

/** Reads what a test must see, and the product has no reason to show. */
public final class Internals {
  private Internals() {}

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // The caller names the type.
  public static <T> T field(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return (T) field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(name, e);
    }
  }
}
