package io.tenure.raft.jraft;

import io.tenure.flow.DelayWindow;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Flow control for one group's appends to one peer. JRaft would put 256 of them on the link at
 * once, whatever their size and however slow the link is. They would time out there and be sent
 * again, and every other group's commits would wait behind them. So appends that do not fit into a
 * {@link DelayWindow} wait here, where they delay nobody else.
 *
 * <p>The window is steered by the time that an append spends queued on the link: its round trip,
 * less that of a heartbeat, which travels on a connection of its own, and less the time that the
 * follower says it took. So neither distance nor a slow disk is mistaken for congestion.
 *
 * <p>It does no I/O and reads no clock. Its caller keeps it to one thread at a time.
 *
 * @param <T> an append
 */
final class SendWindow<T> {
  /** JRaft's own default. */
  static final int MOST_OUTSTANDING_APPENDS = 256;

  /** JRaft has one limit for all of a group's peers, and the others must be able to go on. */
  private static final int LEAST_OUTSTANDING_APPENDS = 16;

  private static final long LEAST_WINDOW_BYTES = 128 << 10;

  /** A replica first leads in a failover, and this holds the claims of about 10,000 objects. */
  private static final long FIRST_WINDOW_BYTES = 512 << 10;

  private static final long MOST_WINDOW_BYTES = 16 << 20;
  private static final long MOST_WAITING_BYTES = 2 << 20;
  private static final Duration TARGET_QUEUEING = Duration.ofMillis(100);

  /** A round trip is believed at once if it is shorter, and slowly if it is longer. */
  private static final long MOST_RISE_NANOS = Duration.ofMillis(5).toNanos();

  private record Waiting<T>(T append, int bytes) {}

  private final DelayWindow window =
      new DelayWindow(LEAST_WINDOW_BYTES, MOST_WINDOW_BYTES, TARGET_QUEUEING);
  private final ArrayDeque<Waiting<T>> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private int unansweredCount;
  private long roundTripNanos = Long.MAX_VALUE / 2;

  SendWindow() {
    window.openTo(FIRST_WINDOW_BYTES);
  }

  void add(T append, int bytes) {
    waiting.add(new Waiting<>(append, bytes));
    waitingBytes += bytes;
  }

  /** The next append that may go, which then counts as sent. Null if there is none. */
  T poll() {
    if (waiting.isEmpty() || !window.hasRoom()) {
      return null;
    }
    Waiting<T> next = waiting.remove();
    waitingBytes -= next.bytes();
    window.sent(next.bytes());
    unansweredCount++;
    return next.append();
  }

  /** Takes back all that have not been sent. */
  List<T> clear() {
    List<T> unsent = new ArrayList<>();
    waiting.forEach(it -> unsent.add(it.append()));
    waiting.clear();
    waitingBytes = 0;
    return unsent;
  }

  void heartbeatAnswered(long nanos) {
    roundTripNanos = Math.min(roundTripNanos + MOST_RISE_NANOS, nanos);
  }

  /**
   * @param travelNanos from sending until the reply, without the time at the follower
   */
  void answered(int bytes, long travelNanos) {
    roundTripNanos = Math.min(roundTripNanos, Math.max(travelNanos, 0));
    window.answered(bytes, Math.max(travelNanos - roundTripNanos, 0));
    unansweredCount--;
  }

  void lost(int bytes) {
    window.lost(bytes);
    unansweredCount--;
  }

  /** How many appends JRaft may have outstanding. It holds each in memory until it is answered. */
  int outstandingLimit() {
    return waitingBytes < MOST_WAITING_BYTES
        ? MOST_OUTSTANDING_APPENDS
        : Math.clamp(
            unansweredCount + waiting.size() - 1L,
            LEAST_OUTSTANDING_APPENDS,
            MOST_OUTSTANDING_APPENDS);
  }
}
