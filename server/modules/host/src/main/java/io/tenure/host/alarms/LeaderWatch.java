package io.tenure.host.alarms;

import io.tenure.cluster.Context;
import io.tenure.wire.Address;
import io.tenure.wire.ClockWanted;
import io.tenure.wire.Shares;
import io.tenure.wire.WakeUp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Waits for a shard's leader to say that its clock has reached certain times. It asks ahead, and
 * the leader answers at that time, so the word is late only by its way here.
 */
final class LeaderWatch {
  /** A question or its answer may be lost. */
  private static final Duration REPEAT_AFTER = Duration.ofMillis(50);

  final LeaderClock clock;

  private final Context context;
  private final TreeMap<Long, List<Runnable>> waiting = new TreeMap<>();

  /** One of this loop's, by which the answers find it. */
  private final int share;

  private Address leader;
  private boolean isRepeating;

  LeaderWatch(Context context, Address leader, WakeUp first) {
    this.context = context;
    this.leader = leader;
    this.clock = new LeaderClock(context.loop(), first.getNowMillis());
    this.share = Shares.of(first.getObject());
  }

  void heard(Address from, long leaderMillis) {
    leader = from;
    String region = context.layout().regionOf(from.node());
    clock.heard(leaderMillis, /* isFromAfar= */ !context.self().getRegion().equals(region));
    endWaitsThrough(leaderMillis);
  }

  /**
   * The task runs when the word has come, or is so late that a wake-up will have to do. The period
   * is 0 unless the time follows another alarm's.
   */
  void await(long millis, long periodMillis, Runnable task) {
    if (millis <= clock.lastReadingMillis()) {
      task.run();
      return;
    }
    clock
        .nanosUntilPassed(millis)
        .ifPresent(
            nanos -> context.loop().after(nanos, () -> endWaitsThrough(clock.passedMillis())));
    if (!waiting.containsKey(millis)) {
      ask(millis, periodMillis);
    }
    waiting.computeIfAbsent(millis, _ -> new ArrayList<>(1)).add(task);
    repeatLater();
  }

  private void ask(long millis, long periodMillis) {
    ClockWanted.Builder question = ClockWanted.newBuilder().setShare(share).setAtMillis(millis);
    context.outbox().send(leader, question.setPeriodMillis(periodMillis).build());
  }

  private void repeatLater() {
    if (!isRepeating && !waiting.isEmpty()) {
      isRepeating = true;
      context.loop().after(REPEAT_AFTER.toNanos(), this::repeat);
    }
  }

  private void repeat() {
    isRepeating = false;
    long nowMillis = clock.estimatedMillis();
    endWaitsThrough(nowMillis - AlarmTimers.DEFERRAL_MILLIS);
    if (!waiting.isEmpty() && waiting.firstKey() < nowMillis - REPEAT_AFTER.toMillis()) {
      ask(waiting.firstKey(), 0);
    }
    repeatLater();
  }

  private void endWaitsThrough(long millis) {
    while (!waiting.isEmpty() && waiting.firstKey() <= millis) {
      waiting.pollFirstEntry().getValue().forEach(Runnable::run);
    }
  }
}
