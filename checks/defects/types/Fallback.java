import io.tenure.api.*;
import java.nio.file.*;

/** An alarm that charges a card, or a wallet if the card declines, and throws until a file exists. */
public final class Fallback extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);

  public void begin() { setAlarm("renew", now()); }

  @Override
  protected void onAlarm(Alarm alarm) {
    if (name().equals("declined")) {
      try {
        object(Fallback.class, "card").call(Fallback::decline);
      } catch (Rejected declined) {
        object(Fallback.class, "wallet").call(Fallback::charge);
      }
    } else {
      object(Fallback.class, "account").call(Fallback::charge);
    }
    if (!Files.exists(Path.of(config("mended")))) throw new IllegalStateException("not just now");
    count.update(n -> n + 1);
  }

  public void decline() { throw new Rejected("declined"); }

  public void charge() { count.update(n -> n + 1); }

  @ReadOnly
  public long count() { return count.get(); }
}
