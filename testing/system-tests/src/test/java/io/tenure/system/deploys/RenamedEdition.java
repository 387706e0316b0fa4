package io.tenure.system.deploys;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.TypeName;

/** What {@link Edition} becomes when its class is renamed. */
@TypeName("edition")
public class RenamedEdition extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);

  @ReadOnly
  public long count() {
    return count.get();
  }
}
