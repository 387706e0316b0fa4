package io.tenure.bench.flood;

import io.tenure.bench.check.WrongAnswer;
import java.util.BitSet;

/** A counter or a mill, and the values that its additions of 1 have got. */
final class Target {
  final String path;
  final String arguments;
  final int home;

  private final BitSet values = new BitSet();
  private volatile int highest;
  private long inDoubt;

  Target(String name, int home, int workMicros) {
    this.path = (workMicros == 0 ? "counter/" : "mill/") + name;
    this.arguments =
        workMicros == 0 ? "{\"by\":1}" : "{\"by\":1,\"workMicros\":" + workMicros + "}";
    this.home = home;
  }

  int highest() {
    return highest;
  }

  /** {@code known} is {@link #highest} when the write was sent. */
  synchronized void acknowledged(int value, int known) {
    if (value <= known) {
      throw new WrongAnswer("%s: a write got %d after %d was seen".formatted(path, value, known));
    }
    if (values.get(value)) {
      throw new WrongAnswer("%s: two writes got %d".formatted(path, value));
    }
    values.set(value);
    highest = Math.max(highest, value);
  }

  /** A write ended with neither an acknowledgement nor the word that it was not applied. */
  synchronized void leftInDoubt() {
    inDoubt++;
  }

  synchronized long inDoubt() {
    return inDoubt;
  }

  /** Holds a last read against the answers. A refusal that was applied makes it too high. */
  synchronized void audit(long total) {
    int acknowledged = values.cardinality();
    if (total < highest || total > acknowledged + inDoubt) {
      throw new WrongAnswer(
          "%s is %d, after %d acknowledged writes, up to %d, and %d in doubt"
              .formatted(path, total, acknowledged, highest, inDoubt));
    }
  }
}
