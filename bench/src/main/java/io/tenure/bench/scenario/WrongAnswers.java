package io.tenure.bench.scenario;

import java.util.ArrayList;
import java.util.List;

/** Counts the answers that a correct cluster could not have given, and keeps the first few. */
public final class WrongAnswers {
  private static final int KEPT = 5;

  private final List<String> examples = new ArrayList<>();
  private long count;

  public synchronized void add(String why) {
    if (count++ < KEPT) {
      examples.add(why);
    }
  }

  public synchronized long count() {
    return count;
  }

  public synchronized List<String> examples() {
    return List.copyOf(examples);
  }
}
