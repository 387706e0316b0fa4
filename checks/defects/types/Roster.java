import io.tenure.api.*;
import java.util.*;

/** Gives results of which JSON shows only a part, and plain ones like them. */
public final class Roster extends DurableObject {
  public record Member(boolean active, boolean banned) {
    public boolean isActive() { return active && !banned; }
  }

  public record PlainMember(boolean active, boolean banned) {}

  public static final class Page extends AbstractList<String> {
    public String next = "cursor";

    @Override
    public String get(int index) { return "ann"; }

    @Override
    public int size() { return 1; }
  }

  public static final class PrivatePage extends AbstractList<String> {
    private final String next = "cursor";

    @Override
    public String get(int index) { return "ann"; }

    @Override
    public int size() { return 1; }
  }

  public record PlainPage(List<String> items, String next) {}

  public static final class Stamp extends Date {
    public String by = "ann";
  }

  public record PlainStamp(Date time, String by) {}

  public Object member(boolean plain) { return plain ? new PlainMember(true, true) : new Member(true, true); }

  public Object page(boolean plain) { return plain ? new PlainPage(List.of("ann"), "cursor") : new Page(); }

  public Object privatePage() { return new PrivatePage(); }

  public Object stamp(boolean plain) { return plain ? new PlainStamp(new Date(), "ann") : new Stamp(); }
}
