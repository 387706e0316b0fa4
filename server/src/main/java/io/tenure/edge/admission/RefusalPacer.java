package io.tenure.edge.admission;

import io.tenure.edge.admission.WaitingClient.Rank;
import io.tenure.loop.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Decides when a client has waited long enough, and is to be refused.
 *
 * <p>Waiting costs the lane nothing. A refusal costs a write, and a read when the call comes again,
 * which is half of what serving it would. A crowd that was refused as fast as it retries would so
 * take the whole lane. Refusals are therefore rationed, oldest first: the larger the crowd, the
 * longer each of its members waits.
 */
final class RefusalPacer {
  static final Duration PATIENCE = Duration.ofMillis(Long.getLong("x.wait", 250));

  /** These are served first, so their turn is near, and a refusal would only delay a failover. */
  static final Duration PATIENCE_FOR_RECOVERY = Duration.ofMillis(Long.getLong("x.rwait", 2000));

  // About eight times the processor time that each takes.
  private static final long NANOS_PER_CLIENT = Long.getLong("x.client", 150) * 1000;
  private static final long NANOS_PER_CALL = Long.getLong("x.call", 5) * 1000;

  private static final long INTERVAL_NANOS = Duration.ofMillis(4).toNanos();

  /** A lane that is late catches up on no more than this. */
  private static final long MOST_CREDIT_NANOS = Duration.ofMillis(50).toNanos();

  private final Loop loop;
  private final Consumer<WaitingClient> refuse;

  /** Those that have been admitted meanwhile are left here until they reach the front. */
  private final Queue<WaitingClient> byDueTime =
      new PriorityQueue<>((Comparator<WaitingClient>) RefusalPacer::compareDueTimes);

  private long paidUntilNanos;
  private boolean isScheduled;

  RefusalPacer(Loop loop, Consumer<WaitingClient> refuse) {
    this.loop = loop;
    this.refuse = refuse;
    this.paidUntilNanos = loop.nanoTime();
  }

  void add(WaitingClient client) {
    byDueTime.add(client);
    schedule();
  }

  private void schedule() {
    if (!isScheduled && !byDueTime.isEmpty()) {
      isScheduled = true;
      loop.after(INTERVAL_NANOS, this::refuseSome);
    }
  }

  private void refuseSome() {
    long nowNanos = loop.nanoTime();
    paidUntilNanos = nowNanos - Math.min(nowNanos - paidUntilNanos, MOST_CREDIT_NANOS);
    while (!byDueTime.isEmpty() && nowNanos - paidUntilNanos > 0) {
      WaitingClient oldest = byDueTime.element();
      if (oldest.isWaiting() && nowNanos - dueNanos(oldest) < 0) {
        break;
      }
      byDueTime.remove();
      if (oldest.isWaiting()) {
        paidUntilNanos += NANOS_PER_CLIENT + NANOS_PER_CALL * oldest.calls.size();
        refuse.accept(oldest);
      }
    }
    isScheduled = false;
    schedule();
  }

  private static int compareDueTimes(WaitingClient one, WaitingClient other) {
    return Long.signum(dueNanos(one) - dueNanos(other));
  }

  private static long dueNanos(WaitingClient client) {
    Duration patience = client.rank == Rank.RECOVERY ? PATIENCE_FOR_RECOVERY : PATIENCE;
    return client.sinceNanos + patience.toNanos();
  }
}
