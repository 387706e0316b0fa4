import io.tenure.api.*;
import java.time.Duration;
import java.util.*;

/** Tells a witness of each of its turns by a message, so that its history outlasts its deletions. */
public final class Cellar extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);
  private final DurableMap<String> rows = map("rows", String.class);
  private final DurableLog<String> notes = log("notes", String.class, 1_000_000);

  /** The answer has a random number, so a second application cannot pass for a repeat. */
  public String put(String id, String witness, int bytes, boolean deletes, boolean bounces) {
    long n = count.update(it -> it + 1);
    String before = n == 1 ? "-" : String.valueOf(rows.get("r" + (n - 1))).split(" ")[0];
    String line = "%s %d %s %s %d".formatted(id, n, before, deletes, new Random().nextLong());
    if (n == 1 && !rows.first(1).isEmpty()) {
      line += " leftovers";
    }
    rows.put("r" + n, id + " " + "x".repeat(bytes));
    if (deletes) {
      deleteObject();
    }
    emit(line);
    if (bounces) {
      object(Cellar.class, witness).send(Cellar::refuse, id, witness);
    }
    object(Cellar.class, witness).send(Cellar::note, line);
    return line;
  }

  public String relay(String to, String id, String witness, int millis) {
    return object(Cellar.class, to)
        .within(Duration.ofMillis(millis))
        .call(Cellar::small, id, witness);
  }

  public String small(String id, String witness) {
    return put(id, witness, 0, false, false);
  }

  public void refuse(String id, String witness) {
    throw new Rejected("no " + new Random().nextLong());
  }

  @Override
  protected void onUndelivered(Undelivered message) {
    object(Cellar.class, message.argument("witness", String.class))
        .send(Cellar::note, "back " + message.argument("id", String.class));
  }

  public void note(String line) {
    notes.append(line);
  }

  @ReadOnly
  public List<String> all() {
    return notes.last(1_000_000);
  }
}
