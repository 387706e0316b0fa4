package io.tenure.host.lease;

import io.tenure.flow.Window;
import io.tenure.loop.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Bounds the claims that one tenancy has on their way to its shard. Renewals and commits travel in
 * the same numbered batches, and would otherwise wait behind the claims until the tenancy was lost.
 * Further claims wait here, where their calls can still expire, and beyond that they are refused.
 */
public final class ClaimQueue<T> {
  /** A claim leaves only while none of an earlier rank is waiting. */
  public enum Rank {
    /**
     * The object exists, and may be down after a failover. Its claim may take longer than a commit,
     * since a distant heir's look adds a round trip, and since commits should give way first.
     */
    OLD_NAME(1024, 16_384, 175, 65_536, Duration.ofSeconds(3)),
    /** An edge has just given the name a home, or is doing so. */
    NEW_NAME(128, 4096, 100, 8192, Duration.ofSeconds(1));

    private final int leastUnderWay;
    private final int mostUnderWay;
    private final int percentOfTargetDelay;
    private final int mostWaiting;
    private final long longestWaitNanos;

    Rank(
        int leastUnderWay,
        int mostUnderWay,
        int percentOfTargetDelay,
        int mostWaiting,
        Duration longestWait) {
      this.leastUnderWay = leastUnderWay;
      this.mostUnderWay = mostUnderWay;
      this.percentOfTargetDelay = percentOfTargetDelay;
      this.mostWaiting = mostWaiting;
      this.longestWaitNanos = longestWait.toNanos();
    }

    public static Rank of(boolean isNewName) {
      return isNewName ? NEW_NAME : OLD_NAME;
    }
  }

  /** However many claims are put off, they are repeated about 5,000 times a second in all. */
  private static final long PAUSE_PER_CLAIM_NANOS = 200_000;

  private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(500).toNanos();

  private record Waiting<T>(T claim, long sinceNanos) {}

  private final class Line {
    final ArrayDeque<Waiting<T>> repeats = new ArrayDeque<>();
    final ArrayDeque<Waiting<T>> first = new ArrayDeque<>();
    final Window window;
    final double targetNanos;
    int pausing;

    Line(Rank rank, Duration targetDelay) {
      window = new Window(rank.leastUnderWay, rank.mostUnderWay);
      window.openTo(4 * rank.leastUnderWay);
      targetNanos = targetDelay.toNanos() * rank.percentOfTargetDelay / 100.0;
    }

    int size() {
      return repeats.size() + first.size();
    }
  }

  private final Loop loop;
  private final Consumer<List<T>> send;
  private final Predicate<T> isStillWanted;
  private final Map<Rank, Line> lines = new EnumMap<>(Rank.class);
  private boolean isSendingDue;
  private boolean isClosed;

  /**
   * @param send takes the claims that may leave. Each is owed one call of {@link #answered}
   * @param isStillWanted is asked about a claim that has waited long, just before it would leave
   */
  public ClaimQueue(
      Loop loop, Duration targetDelay, Consumer<List<T>> send, Predicate<T> isStillWanted) {
    this.loop = loop;
    this.send = send;
    this.isStillWanted = isStillWanted;
    for (Rank rank : Rank.values()) {
      lines.put(rank, new Line(rank, targetDelay));
    }
  }

  /** Whether a further claim may be added. A short line is waiting for an outage to end. */
  public boolean admits(Rank rank) {
    Line line = lines.get(rank);
    return line.size() + line.pausing < rank.mostWaiting
        && (line.first.size() < 4 * rank.leastUnderWay || !isOverdue(line.first.element(), rank));
  }

  private boolean isOverdue(Waiting<T> waiting, Rank rank) {
    return loop.nanoTime() - waiting.sinceNanos() > rank.longestWaitNanos;
  }

  public void add(T claim, Rank rank) {
    lines.get(rank).first.add(new Waiting<>(claim, loop.nanoTime()));
    sendSoon();
  }

  /** A claim that was put off goes ahead of its rank, since the shard has begun to work on it. */
  public void repeat(T claim, Rank rank) {
    lines.get(rank).repeats.add(new Waiting<>(claim, loop.nanoTime()));
    sendSoon();
  }

  /** For a claim that keeps being put off. It goes to the back, so that it holds up no other. */
  public void repeatLater(T claim, Rank rank) {
    Line line = lines.get(rank);
    loop.after(
        Math.min(line.pausing++ * PAUSE_PER_CLAIM_NANOS, LONGEST_PAUSE_NANOS),
        () -> {
          line.pausing--;
          add(claim, rank);
        });
  }

  public void answered(Rank rank, long sentNanos) {
    Line line = lines.get(rank);
    line.window.answered(1, (loop.nanoTime() - sentNanos) / line.targetNanos);
    sendSoon();
  }

  /** Claims wait for the end of the loop's present tasks, so that many leave together. */
  private void sendSoon() {
    if (!isSendingDue) {
      isSendingDue = true;
      loop.execute(this::sendWhatFits);
    }
  }

  private void sendWhatFits() {
    isSendingDue = false;
    if (isClosed) {
      return;
    }
    List<T> leaving = new ArrayList<>();
    for (Rank rank : Rank.values()) {
      Line line = lines.get(rank);
      while (line.size() > 0 && line.window.hasRoom()) {
        Waiting<T> next = (line.repeats.isEmpty() ? line.first : line.repeats).remove();
        if (!isOverdue(next, rank) || isStillWanted.test(next.claim())) {
          line.window.sent(1);
          leaving.add(next.claim());
        }
      }
      if (line.size() > 0) {
        break;
      }
    }
    send.accept(leaving);
  }

  public void close() {
    isClosed = true;
  }
}
