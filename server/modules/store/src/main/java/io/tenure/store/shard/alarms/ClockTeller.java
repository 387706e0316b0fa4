package io.tenure.store.shard.alarms;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.group.Machine;
import io.tenure.wire.Address;
import io.tenure.wire.ClockReading;
import io.tenure.wire.ClockWanted;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells hosts when this leader's wall clock has reached the times of the alarms that they ring
 * themselves. Nothing here is durable: an alarm for which no word comes gets a wake-up.
 */
public final class ClockTeller {
  /** Hosts ask two seconds ahead at most, by clocks that may differ a little from this one. */
  private static final long HORIZON_MILLIS = 5_000;

  private static final int MOST_PENDING = 100_000;

  /**
   * A question that comes after its time may be from a host whose ticks are shorter than its round
   * trip to here. Its next ones would be late too, so those of this long are answered unasked.
   */
  private static final long UNASKED_FOR_MILLIS = 500;

  private static final long SHORTEST_PERIOD_MILLIS = 5;

  private record Pending(Address host, int share, long atMillis) {}

  private final Machine.Parts parts;
  private final Set<Pending> pending = new HashSet<>();

  ClockTeller(Machine.Parts parts) {
    this.parts = parts;
  }

  /** Only the leader calls this. */
  public void asked(Address host, ClockWanted question) {
    long nowMillis = parts.loop().wallMillis();
    long atMillis = Math.max(0, question.getAtMillis());
    boolean isAnswered = false;
    if (atMillis < nowMillis && question.getPeriodMillis() > 0) {
      long period = Math.clamp(question.getPeriodMillis(), SHORTEST_PERIOD_MILLIS, HORIZON_MILLIS);
      long nextMillis = nowMillis + period - (nowMillis - atMillis) % period;
      isAnswered = pending.contains(new Pending(host, question.getShare(), nextMillis));
      for (; nextMillis <= nowMillis + UNASKED_FOR_MILLIS; nextMillis += period) {
        add(new Pending(host, question.getShare(), nextMillis));
      }
    }
    if (!isAnswered) {
      add(new Pending(host, question.getShare(), atMillis));
    }
  }

  private void add(Pending reading) {
    if (pending.size() < MOST_PENDING && pending.add(reading)) {
      tellWhenDue(reading);
    }
  }

  private void tellWhenDue(Pending reading) {
    long nowMillis = parts.loop().wallMillis();
    long leftMillis = reading.atMillis - nowMillis;
    if (leftMillis > 0 && leftMillis <= HORIZON_MILLIS) {
      parts.loop().after(MILLISECONDS.toNanos(leftMillis), () -> tellWhenDue(reading));
      return;
    }
    pending.remove(reading);
    if (leftMillis <= 0) {
      ClockReading.Builder answer = ClockReading.newBuilder().setShare(reading.share);
      parts
          .outbox()
          .send(reading.host, answer.setShard(parts.group()).setNowMillis(nowMillis).build());
    }
  }
}
