package io.tenure.bench.check;

/** What is known of one object: which writes were sent, and which seq each turned out to have. */
public final class Ledger {
  /** Stands for a seq or an ordinal that no answer has shown yet. Both count from 1. */
  public static final int UNKNOWN = 0;

  // The columns. A row stands for a seq in the first, and for an ordinal in the others.
  private static final int ORDINAL = 0;
  private static final int SEQ = 1;
  private static final int REGION = 2;
  private static final int DUE_HIGH = 3;
  private static final int DUE_LOW = 4;

  /** The high bits of a row's region hold the round trip from its writer's site. */
  private static final int SITE_SHIFT = 16;

  private final int object;
  private final int inOrder;
  private final int earlierOrdinals;
  private int settled;
  private int sent;
  private int highestSeq;

  private final Rows rows = new Rows(DUE_LOW + 1);

  /** The first {@code inOrder} writes were made one at a time, so their seq is their ordinal. */
  public Ledger(int object, int inOrder) {
    this(object, inOrder, inOrder, inOrder);
  }

  /**
   * Earlier runs may have used any of {@code earlierOrdinals}, and saw {@code knownSeq}. Nothing
   * may be written until a read has shown where they left off, and {@link #settle} has followed.
   */
  public Ledger(int object, int inOrder, int earlierOrdinals, int knownSeq) {
    this.object = object;
    this.inOrder = inOrder;
    this.earlierOrdinals = earlierOrdinals;
    this.settled = earlierOrdinals;
    this.sent = earlierOrdinals;
    this.highestSeq = knownSeq;
  }

  /** A read has been answered. If nothing was sent yet, it showed all that earlier runs wrote. */
  public synchronized void settle() {
    if (sent == settled) {
      settled = highestSeq;
      sent = highestSeq;
    }
  }

  public int object() {
    return object;
  }

  /** The latest state that any answer has shown. Whatever is sent from now on must see it. */
  public synchronized int highestSeq() {
    return highestSeq;
  }

  synchronized int sent() {
    return sent;
  }

  /** Notes a write that is about to be sent, and returns its ordinal. */
  public synchronized int send(long dueNanos, int region) {
    int row = rows.add();
    rows.set(row, REGION, region);
    rows.set(row, DUE_HIGH, (int) (dueNanos >> 32));
    rows.set(row, DUE_LOW, (int) dueNanos);
    return ++sent - settled + earlierOrdinals;
  }

  /** A write was acknowledged. {@code knownSeq} is {@link #highestSeq} when it was sent. */
  public synchronized void acknowledged(int ordinal, int seq, int knownSeq) {
    if (seq <= knownSeq) {
      throw new WrongAnswer(
          "write %d got seq %d, but %d was known before it was sent"
              .formatted(ordinal, seq, knownSeq));
    }
    applied(ordinal, seq);
  }

  /** A read showed the state after {@code seq} writes. */
  public synchronized void read(int seq, int knownSeq) {
    if (seq < knownSeq) {
      throw new WrongAnswer(
          "a read saw seq %d, but %d was known before it was sent".formatted(seq, knownSeq));
    }
    reached(seq);
  }

  /** Some answer showed that this write has this seq. Every other must agree. */
  public synchronized void applied(int ordinal, int seq) {
    if (seq < 1) {
      throw new WrongAnswer("write %d has seq %d".formatted(ordinal, seq));
    }
    reached(seq);
    boolean earlier = ordinal > inOrder && ordinal <= earlierOrdinals;
    if (earlier != (seq > inOrder && seq <= settled)) {
      throw new WrongAnswer("write %d and seq %d are of different runs".formatted(ordinal, seq));
    }
    int knownSeq = earlier ? seq : seqOf(ordinal);
    if (knownSeq == seq) {
      return;
    }
    if (knownSeq != UNKNOWN) {
      throw new WrongAnswer("write %d has both seq %d and %d".formatted(ordinal, knownSeq, seq));
    }
    if (ordinalOf(seq) != UNKNOWN) {
      throw new WrongAnswer(
          "seq %d belongs to both write %d and %d".formatted(seq, ordinalOf(seq), ordinal));
    }
    rows.set(rowOfSeq(seq), ORDINAL, ordinal);
    rows.set(row(ordinal), SEQ, seq);
  }

  /** A board, at {@code seq}, showed these writes as its shapes; {@link #UNKNOWN} for none. */
  synchronized void showedShapes(int seq, int[] ordinalByShape) {
    for (int ordinal : ordinalByShape) {
      if (ordinal != UNKNOWN && seqOf(ordinal) > seq) {
        throw new WrongAnswer(
            "the snapshot at %d holds the later write %d".formatted(seq, ordinal));
      }
    }
    // Writes go round the shapes in turn, so the last two rounds hold the latest of each.
    for (int earlier = seq; earlier > Math.max(0, seq - 2 * ordinalByShape.length); earlier--) {
      int ordinal = ordinalOf(earlier);
      int shown = ordinalByShape[ordinal % ordinalByShape.length];
      if (ordinal != UNKNOWN && (shown == UNKNOWN || isKnownBefore(shown, earlier))) {
        throw new WrongAnswer("the snapshot at %d lacks the put at %d".formatted(seq, earlier));
      }
    }
  }

  private boolean isKnownBefore(int ordinal, int seq) {
    int itsSeq = seqOf(ordinal);
    return itsSeq != UNKNOWN && itsSeq < seq;
  }

  private void reached(int seq) {
    if (seq > sent) {
      throw new WrongAnswer("seq %d was seen, but only %d writes were sent".formatted(seq, sent));
    }
    highestSeq = Math.max(highestSeq, seq);
  }

  /** For a write of an earlier run, the least that it can be. */
  private int seqOf(int ordinal) {
    if (ordinal - earlierOrdinals > sent - settled) {
      throw new WrongAnswer("write %d was seen, but never sent".formatted(ordinal));
    }
    return ordinal <= earlierOrdinals
        ? Math.min(ordinal, inOrder + 1)
        : rows.get(row(ordinal), SEQ);
  }

  public synchronized int ordinalOf(int seq) {
    if (seq <= settled) {
      return seq <= inOrder ? seq : UNKNOWN;
    }
    return rows.get(rowOfSeq(seq), ORDINAL);
  }

  public synchronized long dueNanos(int ordinal) {
    int row = row(ordinal);
    return (long) rows.get(row, DUE_HIGH) << 32 | Integer.toUnsignedLong(rows.get(row, DUE_LOW));
  }

  public synchronized int writerRegion(int ordinal) {
    return rows.get(row(ordinal), REGION) & ((1 << SITE_SHIFT) - 1);
  }

  /** The write has gone through a site that is so far from its region. */
  public synchronized void sentThroughSite(int ordinal, int millis) {
    rows.set(row(ordinal), REGION, writerRegion(ordinal) | millis << SITE_SHIFT);
  }

  public synchronized int writersSiteMillis(int ordinal) {
    return rows.get(row(ordinal), REGION) >>> SITE_SHIFT;
  }

  /** The rows start after the settled writes. */
  private int rowOfSeq(int seq) {
    return seq - settled - 1;
  }

  private int row(int ordinal) {
    return ordinal - earlierOrdinals - 1;
  }
}
