import io.tenure.api.*;
public final class Album extends DurableObject {
  private final DurableMap<String> pages = map("pages", String.class);
  public void add(int from) { for (int i = 0; i < 10; i++) pages.put("p" + (from + i), "x".repeat(100_000)); }
  @ReadOnly public long length() { return pages.all().values().stream().mapToLong(String::length).sum(); }
}
