package io.tenure.bench.drive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.bench.check.Ledger;
import io.tenure.bench.check.Ledgers;
import io.tenure.bench.report.Aftermath;
import io.tenure.bench.report.Count;
import io.tenure.bench.report.Kind;
import io.tenure.bench.report.Tally;
import io.tenure.bench.report.Waits;
import io.tenure.bench.workload.Geography;
import io.tenure.bench.workload.Request;
import io.tenure.bench.workload.Request.Target;
import java.util.Optional;
import java.util.function.LongSupplier;

/** The rules of measurement: what counts, as which kind, and above which floor. */
final class Recorder implements Call.Owner {
  private final Plan plan;
  private final LongSupplier clockNanos;
  private Tally tally = new Tally();
  private final Tally[] measuredAndNot = {tally, new Tally()};
  private long startNanos;
  private long measuredFromNanos = Long.MAX_VALUE;
  private long measuredToNanos = Long.MAX_VALUE;

  Recorder(Plan plan, LongSupplier clockNanos) {
    this.plan = plan;
    this.clockNanos = clockNanos;
  }

  Tally tally() {
    return tally;
  }

  /** Hands the tally over for good, and begins the next. */
  Tally takeTally() {
    Tally taken = tally;
    tally = new Tally();
    measuredAndNot[0] = tally;
    return taken;
  }

  void startAt(long nanos) {
    plan.workload().incidents().forEach(incident -> tally.aftermath(incident.label()));
    startNanos = nanos;
    measuredFromNanos = nanos + plan.workload().times().warmUp().toNanos();
    measuredToNanos = nanos + plan.workload().times().total().toNanos();
  }

  void sending(Call call) {
    Request request = call.request;
    Tally into = tallyAt(call.dueNanos);
    long lateNanos = clockNanos.getAsLong() - call.dueNanos;
    into.lateness().record(lateNanos);
    tally.timeline().sent(call.dueNanos - startNanos, lateNanos);
    into.add(Count.REQUESTS, 1);
    into.add(Count.WRITES, request.write() ? 1 : 0);
    into.add(Count.OVER_SOCKETS, request.seat() == Request.OVER_HTTP ? 0 : 1);
    into.add(Count.REMOTE, request.region() == home(request.object()) ? 0 : 1);
  }

  void retried(Call call) {
    count(Count.RETRIES, call.dueNanos);
  }

  /** Set-up has no timeline. */
  void queued(Call call) {
    count(Count.QUEUED, call.dueNanos);
    if (!(call.owner instanceof Sweep)) {
      tally.timeline().queued(clockNanos.getAsLong() - startNanos);
    }
  }

  @Override
  public void answered(Call call, long epoch) {
    long nowNanos = clockNanos.getAsLong();
    Request request = call.request;
    boolean cold = isCold(call, epoch);
    tally.timeline().answered(call.dueNanos - startNanos, nowNanos - startNanos);
    count(Count.ANSWERED_IN_TIME, nowNanos);
    Geography geography = plan.geography();
    long fromRegionNanos =
        request.write()
            ? geography.writeFloorNanos(request.region(), home(request.object()))
            : geography.readFloorNanos(request.region(), home(request.object()));
    long floorNanos = fromRegionNanos + MILLISECONDS.toNanos(call.siteMillis);
    long waitNanos = nowNanos - call.dueNanos;
    tallyAt(call.dueNanos).waited(Kind.of(request.write(), cold), waitNanos, floorNanos);
    Outage latest = latestOutageAt(nowNanos);
    if (latest != null) {
      aftermath(latest).requests().record(waitNanos - floorNanos);
    }
    if (request.write() && !cold) {
      tally.timeline().warmWritesAt(call.dueNanos - startNanos).record(waitNanos - floorNanos);
      noteRecovery(call);
      bystanders(call).ifPresent(waits -> waits.record(waitNanos - floorNanos));
    }
  }

  /** A write was acknowledged, perhaps its object's first since the outage. */
  void noteRecovery(Call call) {
    for (Outage outage : plan.outages()) {
      long nowNanos = clockNanos.getAsLong();
      if (outage.settle(call, nowNanos)) {
        aftermath(outage)
            .recovered(
                outage.nanosSinceOnset(nowNanos), nowNanos - call.dueNanos, call.queuedNanos);
      }
    }
  }

  Aftermath aftermath(Outage outage) {
    return tally.aftermath(outage.incident().label());
  }

  /** Where a call counts if the latest outage before it has spared it. */
  private Optional<Waits> bystanders(Call call) {
    Outage latest = latestOutageAt(call.dueNanos);
    return latest != null && latest.spares(call)
        ? Optional.of(aftermath(latest).bystanders())
        : Optional.empty();
  }

  /** Null if none has begun. */
  private Outage latestOutageAt(long nanos) {
    for (int index = plan.outages().size() - 1; index >= 0; index--) {
      if (plan.outages().get(index).hasBegunAt(nanos)) {
        return plan.outages().get(index);
      }
    }
    return null;
  }

  /**
   * Doubt goes against the cluster. An active object is warm even if the cluster let it go and had
   * to load it again. A dormant one that it had kept all along earns it no quick cold answer.
   */
  private boolean isCold(Call call, long epoch) {
    long earlierEpoch = plan.ledgers().noteEpoch(call.request.object(), epoch);
    boolean comparable = earlierEpoch != Ledgers.NO_EPOCH;
    if (call.request.target() == Target.ACTIVE) {
      if (comparable && epoch > earlierEpoch) {
        count(Count.EPOCH_CHANGES, call.dueNanos);
      }
      return false;
    }
    if (comparable && epoch == earlierEpoch) {
      count(Count.NOT_DORMANT, call.dueNanos);
      return false;
    }
    return true;
  }

  @Override
  public void failed(Call call) {
    Outage latest = latestOutageAt(clockNanos.getAsLong());
    if (latest != null) {
      aftermath(latest).requests().fail();
    }
    tallyAt(call.dueNanos).failures().add(Postmortem.of(call, plan, latest, startNanos));
    tally.timeline().failed(call.dueNanos - startNanos);
    tallyAt(call.dueNanos).add(Count.FAILED, 1);
    tallyAt(call.dueNanos)
        .failed(Kind.of(call.request.write(), call.request.target() != Target.ACTIVE));
    if (call.request.write() && call.request.target() == Target.ACTIVE) {
      tally.timeline().warmWritesAt(call.dueNanos - startNanos).fail();
      bystanders(call).ifPresent(Waits::fail);
    }
  }

  /** A caller hears only its own writes, which are checked but are no deliveries. */
  void delivered(Socket socket, int ordinal) {
    if (socket.seat.member()) {
      long dueNanos = socket.ledger.dueNanos(ordinal);
      int writer = socket.ledger.writerRegion(ordinal);
      int home = home(socket.seat.object());
      long floorNanos = plan.geography().deliveryFloorNanos(writer, home, socket.seat.region());
      int sitesMillis =
          socket.ledger.writersSiteMillis(ordinal) + plan.geography().siteMillis(socket.edge());
      floorNanos += MILLISECONDS.toNanos(sitesMillis) / 2;
      long nowNanos = clockNanos.getAsLong();
      tallyAt(dueNanos).waited(Kind.DELIVERY, nowNanos - dueNanos, floorNanos);
      Outage latest = latestOutageAt(nowNanos);
      if (latest != null) {
        aftermath(latest).deliveries().record(nowNanos - dueNanos - floorNanos);
      }
    }
  }

  /** The events after {@code afterSeq}, up to {@code lastSeq}, will never reach this socket. */
  void undelivered(Socket socket, int afterSeq, int lastSeq) {
    for (int seq = afterSeq + 1; seq <= lastSeq && socket.seat.member(); seq++) {
      int ordinal = socket.ledger.ordinalOf(seq);
      Tally into = ordinal == Ledger.UNKNOWN ? tally : tallyAt(socket.ledger.dueNanos(ordinal));
      into.failed(Kind.DELIVERY);
    }
  }

  void count(Count count, long atNanos) {
    tallyAt(atNanos).add(count, 1);
  }

  /**
   * Outside the measured time, a tally that nobody reads. It is picked by a sign bit: the compiler
   * drops a branch that the warm-up never took, and would compile the whole path again, with the
   * lane falling behind, just as measuring began.
   */
  private Tally tallyAt(long nanos) {
    long negativeIfOutside = (nanos - measuredFromNanos) | (measuredToNanos - 1 - nanos);
    return measuredAndNot[(int) (negativeIfOutside >>> 63)];
  }

  private int home(int object) {
    return plan.population().home(object);
  }
}
