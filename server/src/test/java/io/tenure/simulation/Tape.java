package io.tenure.simulation;

import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.util.List;

/** An object that remembers every write in order, so that its last state explains every answer. */
public final class Tape extends DurableObject {
  private final DurableLog<Long> marks = log("marks", Long.class);
  private final DurableMap<String> padding = map("padding", String.class);

  /** Returns the tape's new length. The padding pushes state out of memory. */
  public long append(long mark, int padBytes, boolean refuse) {
    marks.append(mark);
    padding.put(Long.toString(mark % 16), "x".repeat(padBytes));
    emit(mark);
    if (refuse) {
      throw new Rejected("as asked");
    }
    return marks.size();
  }

  @ReadOnly
  public List<Long> read() {
    return marks.range(0, marks.size());
  }
}
