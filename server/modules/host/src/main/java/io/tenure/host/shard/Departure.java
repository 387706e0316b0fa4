package io.tenure.host.shard;

import io.tenure.host.object.Activation;
import io.tenure.host.object.Activations;
import io.tenure.host.object.HostContext;
import io.tenure.host.object.Tenancy;
import io.tenure.wire.Question;
import java.time.Duration;

/**
 * How a stopping host leaves one shard. It releases objects a few at a time, and serves each until
 * its turn comes. Then it has the shard end its tenancy, so that nobody waits for that to run out.
 */
final class Departure {
  private static final int RELEASES_PER_TICK = 500;

  /** Whatever is still held after this goes all at once, with the tenancy. */
  private static final long GENTLE_NANOS = Duration.ofSeconds(3).toNanos();

  private final HostContext shared;
  private final int shard;
  private final long startedNanos;
  private int nextPart;
  private boolean isAsking;

  Departure(HostContext shared, int shard) {
    this.shared = shared;
    this.shard = shard;
    this.startedNanos = shared.context().nanoTime();
  }

  /** Returns whether it is time to {@link #end} the tenancy. */
  boolean windDown(Tenancy tenancy) {
    int released = 0;
    for (int i = 0; i < Activations.PARTS && released < RELEASES_PER_TICK; i++) {
      for (Activation activation : tenancy.activations.copyOfPart(nextPart)) {
        if (activation.isGranted()) {
          activation.retire();
          released++;
        }
      }
      nextPart = (nextPart + 1) % Activations.PARTS;
    }
    tenancy.stream.tick(/* renew= */ !tenancy.isUnused());
    return (tenancy.isUnused() && tenancy.stream.isEmpty())
        || tenancy.nanoTime() - startedNanos > GENTLE_NANOS;
  }

  /** The shard will not wait for any clock, so the tenancy must be dead here before it is told. */
  void end(Tenancy tenancy) {
    tenancy.giveUp();
    isAsking = true;
    Question.Builder question = Question.newBuilder().setEndTenancy(tenancy.id());
    shared.asker().ask(shard, question, () -> true, _ -> isAsking = false);
  }

  boolean awaitsShard() {
    return isAsking;
  }
}
