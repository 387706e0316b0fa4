package io.tenure.bench.check;

/** What one socket must see, through all its connections: every event once, and calls in order. */
public final class Subscription {
  private static final int EVENTS_KEPT = 1000;

  private final Ledger ledger;
  private final boolean hasEvents;
  private boolean mayStartLater;
  private int lastSeq;
  private int lastCallId;
  private int lastCallSeq;

  /** Nothing may be written to the object until the socket has had its first hello. */
  public Subscription(Ledger ledger, boolean hasEvents) {
    this.ledger = ledger;
    this.hasEvents = hasEvents;
    this.lastSeq = latestEventSeq();
  }

  /** For a socket that joins while others write, and so may be greeted at any later event. */
  public static Subscription joining(Ledger ledger) {
    Subscription subscription = new Subscription(ledger, true);
    subscription.mayStartLater = true;
    return subscription;
  }

  public int lastSeq() {
    return lastSeq;
  }

  /** How many events that are known to exist have yet to arrive. */
  public int owed() {
    return latestEventSeq() - lastSeq;
  }

  private int latestEventSeq() {
    return hasEvents ? ledger.highestSeq() : 0;
  }

  public void hello(int seq) {
    if (mayStartLater) {
      mayStartLater = false;
      ledger.read(seq, lastSeq);
      lastSeq = seq;
    }
    if (seq != lastSeq) {
      throw new WrongAnswer("a hello at seq %d, not %d".formatted(seq, lastSeq));
    }
  }

  public void event(int seq, int ordinal) {
    int previous = lastSeq;
    ledger.applied(ordinal, seq);
    lastSeq = Math.max(lastSeq, seq);
    if (seq != previous + 1) {
      throw new WrongAnswer("event %d came after event %d".formatted(seq, previous));
    }
  }

  /** The events up to {@code seq} are gone, which only a socket that fell far behind may hear. */
  public void reset(int seq) {
    int previous = lastSeq;
    ledger.read(seq, previous);
    lastSeq = seq;
    if (ledger.sent() - previous <= EVENTS_KEPT) {
      throw new WrongAnswer("a reset, though the events after %d must be kept".formatted(previous));
    }
  }

  /** A write, which was sent only once, as the call {@code id} of this socket, got {@code seq}. */
  public void applied(int id, int seq) {
    if ((id > lastCallId) != (seq > lastCallSeq)) {
      throw new WrongAnswer(
          "calls %d and %d of one socket got seqs %d and %d"
              .formatted(lastCallId, id, lastCallSeq, seq));
    }
    lastCallId = id;
    lastCallSeq = seq;
  }
}
