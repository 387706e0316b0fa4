package io.tenure.system.apps;

import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** A user's type with every kind of state, and a method for every way of going wrong. */
public final class Notebook extends DurableObject {
  public record Summary(long edits, List<String> lastTitles, long lastEvent) {}

  private final Cell<Long> edits = cell("edits", 0L);
  private final DurableMap<String> pages = map("pages", String.class);
  private final DurableLog<String> titles = log("titles", String.class);

  public long write(String title, String text) {
    pages.put(title, text);
    titles.append(title);
    emit(title);
    return edits.update(n -> n + 1);
  }

  public void writeMany(int count) {
    for (int i = 0; i < count; i++) {
      write("%05d".formatted(i), "page " + i);
    }
  }

  @ReadOnly
  public Map<String, String> pagesAfter(String title, int limit) {
    return pages.after(title).first(limit);
  }

  @ReadOnly
  public Summary summary() {
    return new Summary(edits.get(), titles.last(2), lastEvent());
  }

  public void refuse() {
    spoil();
    throw new Rejected("not today");
  }

  public void crash() {
    spoil();
    throw new IllegalStateException("a secret");
  }

  public int recurse(int depth) {
    if (depth == 0) {
      spoil();
    }
    return depth < 0 ? 0 : 1 + recurse(depth + 1);
  }

  @ReadOnly
  public void cheat() {
    spoil();
  }

  public void spin() {
    spoil();
    while (true) {
      Thread.onSpinWait();
    }
  }

  public void sleep() throws InterruptedException {
    spoil();
    Thread.sleep(Long.MAX_VALUE);
  }

  /** Backtracks for ages inside the JDK, where no check can be woven in. */
  public boolean backtrack() {
    spoil();
    return Pattern.matches("(.*a){40}b", "a".repeat(100));
  }

  private void spoil() {
    write("spoilt", "must be rolled back");
  }
}
