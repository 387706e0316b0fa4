package io.tenure.system.deploys;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;

/** A counter that also says which jar runs it, by the version in that jar's manifest. */
public class Edition extends DurableObject {
  public record Seen(int version, long count) {}

  private final Cell<Long> count = cell("count", 0L);

  public Seen add() {
    count.set(count.get() + 1);
    emit(count.get());
    return get();
  }

  /** Counts in both objects, and gives the other's answer. */
  public Seen addWith(String other) {
    add();
    return object(Edition.class, other).call(Edition::add);
  }

  @ReadOnly
  public Seen get() {
    return new Seen(
        Integer.parseInt(Edition.class.getPackage().getImplementationVersion()), count.get());
  }
}
