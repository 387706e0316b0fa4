import io.tenure.api.*;

/** Too large to be loaded at once, so a call that looks up a new name has to ask storage. */
public final class Guestbook extends DurableObject {
  private final DurableMap<String> guests = map("guests", String.class);
  private final Cell<Long> visits = cell("visits", 0L);

  public void fill(int page) {
    for (int i = 0; i < 900; i++) guests.put(Integer.toHexString((page * 900 + i) * 0x9E3779B9), "x".repeat(900));
  }

  public long visit(boolean looksUp) throws InterruptedException {
    if (looksUp) guests.get(Integer.toHexString((int) (visits.get() + 1_000_000) * 0x9E3779B9));
    Thread.sleep(20);
    return visits.update(n -> n + 1);
  }
}
