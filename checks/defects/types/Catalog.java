import io.tenure.api.*;

/** Builds an index of its volumes in memory, on the first call that an instance gets. */
public final class Catalog extends DurableObject {
  private final DurableMap<String> volumes = map("volumes", String.class);
  private final Cell<Long> loans = cell("loans", 0L);
  private boolean isIndexed;

  public void shelve(int number) { volumes.put("v" + (100 + number), "x".repeat(400_000)); }

  public long lend() throws InterruptedException {
    for (int i = 0; !isIndexed && i < 24; i++) if (volumes.get("v" + (100 + i)) != null) Thread.sleep(40);
    isIndexed = true;
    loans.update(n -> n + 1);
    return loans.get();
  }
}
