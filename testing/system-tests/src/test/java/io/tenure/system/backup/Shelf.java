package io.tenure.system.backup;

import io.tenure.api.Alarm;
import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Has values that JSON cannot tell apart, a map that is cleared and a log that is cut. */
public final class Shelf extends DurableObject {
  public record Book(String title, BigDecimal price, Instant added, Map<Integer, Object> notes) {}

  private final Cell<String> label = cell("label", "");
  private final DurableMap<Book> books = map("books", Book.class);
  private final DurableLog<String> visits = log("visits", String.class, 2);

  public void put(String title) {
    Map<Integer, Object> notes = new LinkedHashMap<>();
    notes.put(1, 1L);
    notes.put(2, 1);
    books.put(title, new Book(title, new BigDecimal("1.50"), Instant.EPOCH, notes));
    visits.append(title);
    emit(title);
  }

  public void take(String title) {
    books.remove(title);
  }

  public void replaceAll(String title) {
    books.clear();
    put(title);
  }

  public void remind(String title) {
    setAlarm(title, now().plus(Duration.ofDays(1)));
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    label.set(alarm.name());
  }

  @ReadOnly
  public String describe() {
    List<String> classes =
        books.first(10).values().stream()
            .flatMap(it -> it.notes().values().stream())
            .map(it -> it.getClass().getSimpleName())
            .toList();
    return "%s|%d %s %s|%d %s"
        .formatted(
            label.get(),
            books.size(),
            books.first(10).values(),
            classes,
            visits.size(),
            visits.last(5));
  }
}
