package io.tenure.mill;

import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;

/** A table with one index, and a map to compare it with. */
public final class OrderBook extends DurableObject {
  private final DurableMap<String> notes = map("notes", String.class);

  public OrderBook() {
    sql()
        .migrate(
            1,
            """
            CREATE TABLE orders (id INTEGER PRIMARY KEY, customer TEXT, note TEXT);
            CREATE INDEX by_customer ON orders (customer);
            """);
  }

  /** Returns the row's id, which counts from 1. */
  public long insert(String customer, String note) {
    String insert = "INSERT INTO orders (customer, note) VALUES (?, ?) RETURNING id";
    return sql().query(Long.class, insert, customer, note).getFirst();
  }

  @ReadOnly
  public String select(long id) {
    return sql().queryFirst(String.class, "SELECT note FROM orders WHERE id = ?", id).orElse(null);
  }

  public void put(long id, String note) {
    notes.put(Long.toString(id), note);
  }

  @ReadOnly
  public String get(long id) {
    return notes.get(Long.toString(id));
  }
}
