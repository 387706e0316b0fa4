package io.tenure.host.trial;

import io.tenure.cluster.Context;
import io.tenure.cluster.Homes;
import io.tenure.host.commit.SendTime;
import io.tenure.host.lease.TenancyClock;
import io.tenure.wire.Timeouts;
import io.tenure.wire.TrialLease;
import java.time.Duration;
import java.util.function.IntConsumer;

/** This host's trial lease on a name that was never written, from the asking to the release. */
final class HeldName {
  private final Context context;
  private final Homes homes;
  private final String object;
  private final Timeouts timeouts;
  private final TrialLease lease;
  private final TenancyClock clock;

  private boolean isGranted;
  private long grantedNanos;
  private long askedNanos;
  private boolean isReleased;

  HeldName(
      Context context, Homes homes, String object, TrialLease.Builder tenancy, Timeouts timeouts) {
    this.context = context;
    this.homes = homes;
    this.object = object;
    this.timeouts = timeouts;
    this.lease =
        tenancy
            .setId(context.random().nextLong())
            .setLengthMillis((int) Duration.ofNanos(timeouts.tenancyNanos()).toMillis())
            .build();
    this.clock = new TenancyClock(lease.getLengthMillis(), context.loop());
  }

  /** Passes on the name's home, or 0 once the lease is valid. */
  void take(IntConsumer then) {
    ask(
        (home, sent) -> {
          clock.renewed(sent);
          if (home == 0 && !isValid()) {
            // It waited for another host's lease, and its own has all but run out by its clock.
            take(then);
          } else {
            isGranted = true;
            grantedNanos = context.nanoTime();
            then.accept(home);
          }
        });
  }

  /**
   * Also renews a lease that has lapsed by this host's clock, since the group must not free the
   * name while a read runs. That is safe, because each answer says whether the name is still
   * unused.
   */
  void renewIfDue() {
    if (context.nanoTime() - askedNanos >= timeouts.renewalNanos()) {
      ask(
          (home, sent) -> {
            if (home == 0) {
              clock.renewed(sent);
            }
          });
    }
  }

  private interface Answered {
    void accept(int home, SendTime sent);
  }

  private void ask(Answered then) {
    askedNanos = context.nanoTime();
    var sent = new SendTime(askedNanos, context.loop().wallMillis());
    homes.hold(object, lease, () -> !isReleased, home -> then.accept(home, sent));
  }

  boolean isGranted() {
    return isGranted;
  }

  /** Any thread may ask. */
  boolean isValid() {
    return clock.isValid();
  }

  /** Other hosts and writers may be waiting, so one lease serves reads only for so long. */
  boolean hasHadItsShare() {
    return context.nanoTime() - grantedNanos >= timeouts.renewalNanos();
  }

  void release() {
    isReleased = true;
    long uselessAfterNanos = context.nanoTime() + timeouts.tenancyNanos();
    homes.hold(
        object,
        lease.toBuilder().clearLengthMillis().build(),
        () -> context.nanoTime() - uselessAfterNanos < 0,
        _ -> {});
  }
}
