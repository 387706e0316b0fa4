package io.tenure.system.calls;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;

/** Somebody whom a {@link Shop} calls, such as a card or a courier. It counts its charges. */
public final class Party extends DurableObject {
  static final int SLOW_MILLIS = 400;

  public record Receipt(String status, BigDecimal amount, List<String> items) {}

  private final Cell<Long> charges = cell("charges", 0L);
  private final Cell<Boolean> closed = cell("closed", false);

  public void setClosed(boolean isClosed) {
    closed.set(isClosed);
  }

  public Receipt charge(Set<String> items) {
    charges.update(count -> count + 1);
    if (closed.get()) {
      throw new Rejected("closed");
    }
    return new Receipt("paid", BigDecimal.TEN, List.copyOf(items));
  }

  public void refund() {
    charges.update(count -> count - 1);
  }

  /** Changes another party at once, and then takes its time to answer. */
  public void refundSlowly(String party) throws InterruptedException {
    object(Party.class, party).call(Party::refund);
    Thread.sleep(SLOW_MILLIS);
  }

  @ReadOnly
  public boolean isOpen() {
    return !closed.get();
  }

  @ReadOnly
  public boolean isOpenOrNap() throws InterruptedException {
    if (closed.get()) {
      Thread.sleep(SLOW_MILLIS);
    }
    return isOpen();
  }

  @ReadOnly
  public long charges() {
    return charges.get();
  }
}
