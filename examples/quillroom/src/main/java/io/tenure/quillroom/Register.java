package io.tenure.quillroom;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.ReadOnly;
import java.util.Objects;

/** One JSON value, null at first. */
public final class Register extends DurableObject {
  private final Cell<Json> current = cell("value", Json.class);

  public void set(Json value) {
    current.set(value);
  }

  /** Sets the value only if it is as expected, and says whether it was. */
  public boolean cas(Json expect, Json value) {
    boolean expected = Objects.equals(current.get(), expect);
    if (expected) {
      current.set(value);
    }
    return expected;
  }

  @ReadOnly
  public Json get() {
    return current.get();
  }
}
