package io.tenure.kv;

import java.util.ArrayList;
import java.util.List;

/** The {@link Row}s that a table uses again for each commit. A larger commit gets new ones too. */
final class RowPool {
  private static final int MOST_ROWS = 1024;

  private final List<Row> rows = new ArrayList<>();
  private int used;

  Row next() {
    if (used == MOST_ROWS) {
      return new Row();
    } else if (used == rows.size()) {
      rows.add(new Row());
    }
    return rows.get(used++);
  }

  void takeAllBack() {
    while (used > 0) {
      rows.get(--used).clear();
    }
  }
}
