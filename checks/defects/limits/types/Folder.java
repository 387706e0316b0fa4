import io.tenure.api.*;
import java.time.*;
import java.util.*;

/** Holds one text, and sums up those of others by calls. */
public final class Folder extends DurableObject {
  private final Cell<String> text = cell("text", "");
  private final Cell<Long> total = cell("total", 0L);

  public void fill(int length) { text.set("x".repeat(length)); }
  @ReadOnly public String text(boolean whole) { return whole ? text.get() : "" + text.get().length(); }
  public long note(long by) { return total.update(n -> n + by); }

  /** Keeps nothing of what it reads but a number. */
  public long sum(int documents, boolean whole, String ledger) {
    long sum = 0;
    for (int i = 0; i < documents; i++) sum += object(Folder.class, "doc" + i).call(Folder::text, whole).length();
    if (!ledger.isEmpty()) object(Folder.class, ledger).call(Folder::note, sum);
    total.set(sum);
    return sum;
  }
}
