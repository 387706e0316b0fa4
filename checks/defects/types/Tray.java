import io.tenure.api.*;
import java.util.*;

/** Sends and takes numbered messages, and notes any that comes twice, late or early. Every seventh is refused at length. */
public final class Tray extends DurableObject {
  public record Report(long taken, Map<String, Integer> last, Map<String, Integer> bounced, Map<String, String> wrong) {}

  private final Cell<Long> taken = cell("taken", 0L);
  private final DurableMap<Integer> sent = map("sent", Integer.class), last = map("last", Integer.class), bounced = map("bounced", Integer.class);
  private final DurableMap<String> wrong = map("wrong", String.class), scratch = map("scratch", String.class);

  public int post(String to, int count) {
    int n = Objects.requireNonNullElse(sent.get(to), 0);
    for (int i = 0; i < count; i++) object(Tray.class, to).send(Tray::take, name(), ++n);
    sent.put(to, n);
    return n;
  }

  public void take(String sender, int n) {
    if (n % 7 == 3) throw new Rejected("x".repeat(3000));
    int before = Objects.requireNonNullElse(last.get(sender), 0);
    if (n != before + (before % 7 == 2 ? 2 : 1)) wrong.put(sender + " " + n, "after " + before);
    last.put(sender, n);
    long count = taken.update(it -> it + 1);
    if (count % 11 == 0) scratch.clear();
    scratch.put(sender, "s".repeat(2000));
    if (count % 97 == 0) object(Tray.class, "bystander").call(Tray::report);
  }

  @Override
  protected void onUndelivered(Undelivered message) {
    String key = message.name() + " " + message.argument("n", Integer.class);
    bounced.put(key, Objects.requireNonNullElse(bounced.get(key), 0) + 1);
  }

  @ReadOnly
  public long taken() { return taken.get(); }

  @ReadOnly
  public Report report() { return new Report(taken.get(), last.all(), bounced.all(), wrong.all()); }
}
