package io.tenure.simulation;

import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.util.List;

/** An object that remembers every write in order, so that its last state explains every answer. */
public final class Tape extends DurableObject {
  private static final int NOTCH_WIDTH = 4;

  private final DurableLog<Long> marks = log("marks", Long.class);
  private final DurableMap<String> padding = map("padding", String.class);

  /** One for every mark, so that in time the small state outgrows the lease. */
  private final Cell<String> notches = cell("notches", "");

  /** Returns the tape's new length. The padding pushes state out of memory. */
  public long append(long mark, int padBytes, boolean refuse) {
    marks.append(mark);
    notches.update(text -> text + "|".repeat(NOTCH_WIDTH));
    padding.put(Long.toString(mark % 16), "x".repeat(padBytes));
    emit(mark);
    if (refuse) {
      throw new Rejected("as asked");
    }
    if (notches.get().length() != marks.size() * NOTCH_WIDTH) {
      throw new IllegalStateException("the notches and the marks are of different times");
    }
    return marks.size();
  }

  @ReadOnly
  public List<Long> read() {
    return marks.range(0, marks.size());
  }
}
