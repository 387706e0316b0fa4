package io.tenure.raft;

import java.util.Comparator;

/**
 * The identity under which a replica votes and acknowledges entries.
 *
 * <p>A node that gives up its replica of a group deletes it, and may be given another later. That
 * one knows nothing of what the first promised, so it must not pass for it. The coordinator
 * therefore numbers a group's replicas, and never uses a number twice. A group's founders all have
 * the number 0.
 */
public record ReplicaId(String node, int number) implements Comparable<ReplicaId> {
  private static final char SEPARATOR = '#';
  private static final Comparator<ReplicaId> ORDER =
      Comparator.comparing(ReplicaId::node).thenComparingInt(ReplicaId::number);

  /** The reverse of {@link #toString}. */
  public static ReplicaId parse(String text) {
    int at = text.lastIndexOf(SEPARATOR);
    return at < 0
        ? new ReplicaId(text, 0)
        : new ReplicaId(text.substring(0, at), Integer.parseInt(text.substring(at + 1)));
  }

  /** The reverse of {@link #toStored}. */
  public static ReplicaId parseStored(String text) {
    int at = text.lastIndexOf(':');
    if (at < 0) {
      throw new IllegalArgumentException("not a replica: " + text);
    }
    return new ReplicaId(text.substring(0, at), Integer.parseInt(text.substring(at + 1)) - 1);
  }

  /** As votes and checkpoints name it on disk. */
  public String toStored() {
    return node + ":" + (number + 1);
  }

  @Override
  public int compareTo(ReplicaId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return number == 0 ? node : node + SEPARATOR + number;
  }
}
