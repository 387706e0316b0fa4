package io.tenure.edge.admission;

import io.tenure.loop.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Has the clients refused that have waited too long.
 *
 * <p>Waiting costs the lane nothing. A refusal costs a write, and a read when the call comes again,
 * which is half of what serving it would. A crowd that was refused as fast as it retries would so
 * take the whole lane. Refusals are therefore rationed, oldest first: the larger the crowd, the
 * longer each of its members waits, up to a limit.
 */
final class RefusalPacer {
  /** What a refusal counts as, which is many times what it costs. See journal/overload.md. */
  enum Ration {
    /** One object is full, and the lane may well have time to spare. */
    AMPLE(150_000, 5_000),
    /** The lane or a host is full, so refusals take their time from calls. */
    TIGHT(450_000, 30_000);

    private final long nanosPerClient;
    private final long nanosPerCall;

    Ration(long nanosPerClient, long nanosPerCall) {
      this.nanosPerClient = nanosPerClient;
      this.nanosPerCall = nanosPerCall;
    }

    private long nanosFor(WaitingClient client) {
      return nanosPerClient + nanosPerCall * client.calls.size();
    }
  }

  private static final long INTERVAL_NANOS = Duration.ofMillis(4).toNanos();

  /** A lane that is late catches up on no more than this, so it refuses at a lower rate. */
  private static final long MOST_CREDIT_NANOS = Duration.ofMillis(50).toNanos();

  /** A call that has waited this long is refused whatever that costs. */
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(5).toNanos();

  private final Loop loop;
  private final Ration ration;
  private final Consumer<WaitingClient> refuse;

  /** Oldest first. Those that have been admitted are left here until they reach the front. */
  private final Queue<WaitingClient> clients = new ArrayDeque<>();

  private long paidUntilNanos;
  private boolean isScheduled;

  RefusalPacer(Loop loop, Ration ration, Consumer<WaitingClient> refuse) {
    this.loop = loop;
    this.ration = ration;
    this.refuse = refuse;
    this.paidUntilNanos = loop.nanoTime();
  }

  void add(WaitingClient client) {
    clients.add(client);
    schedule();
  }

  private void schedule() {
    if (!isScheduled && !clients.isEmpty()) {
      isScheduled = true;
      loop.after(INTERVAL_NANOS, this::refuseSome);
    }
  }

  private void refuseSome() {
    long nowNanos = loop.nanoTime();
    paidUntilNanos = nowNanos - Math.min(nowNanos - paidUntilNanos, MOST_CREDIT_NANOS);
    WaitingClient oldest;
    while ((oldest = oldestOverdue(nowNanos)) != null
        && (nowNanos - paidUntilNanos > 0 || nowNanos - oldest.sinceNanos > LONGEST_WAIT_NANOS)) {
      boolean isRationed = nowNanos - paidUntilNanos > 0;
      paidUntilNanos += isRationed ? ration.nanosFor(oldest) : 0;
      refuse.accept(oldest);
    }
    if (oldest == null) {
      // Credit that was saved up would be spent in a burst, which other calls would wait behind.
      paidUntilNanos = nowNanos;
    }
    isScheduled = false;
    schedule();
  }

  private WaitingClient oldestOverdue(long nowNanos) {
    while (!clients.isEmpty() && !clients.element().isWaiting()) {
      clients.remove();
    }
    return !clients.isEmpty() && clients.element().isOverdue(nowNanos) ? clients.element() : null;
  }
}
