package io.tenure.schedules.clients;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;

/** Hands out the numbers from 1, each once. */
public final class Ticket extends DurableObject {
  private final Cell<Long> last = cell("last", 0L);

  public long next() {
    return last.update(number -> number + 1);
  }
}
