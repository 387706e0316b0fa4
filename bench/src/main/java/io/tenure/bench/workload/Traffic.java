package io.tenure.bench.workload;

import java.time.Duration;

/**
 * How the traffic changes during a run: the rate surges, and crowds come and go.
 *
 * <p>All times that are passed in or returned count from the start of the warm-up. The warm-up
 * itself is always quiet, so that the first surge and the first crowd are measured.
 */
public record Traffic(Duration warmUp, Surges surges, Crowds crowds) {
  /**
   * Each {@code period} begins at {@code quietShare} of the workload's rate. Halfway through, the
   * rate climbs to the full one within {@code ramp}, and it falls as quickly at the period's end.
   */
  public record Surges(double quietShare, Duration period, Duration ramp) {}

  /**
   * In the middle of each {@code period}, so many {@code sockets} join one room within {@code
   * ramp}, and each stays for {@code stay}. The room gets {@code rate} requests a second meanwhile.
   */
  public record Crowds(int sockets, double rate, Duration period, Duration ramp, Duration stay) {}

  public static final int NO_CROWD = -1;

  static Traffic of(Settings settings) {
    Surges surges =
        new Surges(
            settings.share("surge.quiet"),
            settings.duration("surge.period"),
            settings.duration("surge.ramp"));
    if (surges.quietShare == 0) {
      throw settings.bad("surge.quiet", "more than 0");
    }
    if (surges.ramp.isZero() || surges.ramp.multipliedBy(4).compareTo(surges.period) > 0) {
      throw settings.bad("surge.ramp", "more than 0, and at most a quarter of surge.period");
    }
    Crowds crowds =
        new Crowds(
            settings.count("crowd.sockets", 0),
            settings.number("crowd.rate"),
            settings.duration("crowd.period"),
            settings.duration("crowd.ramp"),
            settings.duration("crowd.stay"));
    if (crowds.stay.isZero() || crowds.ramp.plus(crowds.stay).compareTo(crowds.period) > 0) {
      throw settings.bad("crowd.stay", "more than 0, and within crowd.period, after crowd.ramp");
    }
    return new Traffic(settings.duration("warm-up"), surges, crowds);
  }

  /** The share of the workload's rate that is offered at this time. */
  double rateShareAt(long nanos) {
    long periodNanos = surges.period.toNanos();
    long intoPeriodNanos = Math.max(0, nanos - warmUp.toNanos()) % periodNanos;
    long insideSurgeNanos =
        Math.min(intoPeriodNanos - periodNanos / 2, periodNanos - intoPeriodNanos);
    double height = Math.clamp((double) insideSurgeNanos / surges.ramp.toNanos(), 0, 1);
    return surges.quietShare + height * (1 - surges.quietShare);
  }

  /** How many crowds begin to arrive in a run of this length. */
  public int crowdsWithin(Duration run) {
    long afterFirstNanos = run.toNanos() - arrivalNanos(0);
    return crowds.sockets == 0 || afterFirstNanos <= 0
        ? 0
        : (int) Math.ceilDiv(afterFirstNanos, crowds.period.toNanos());
  }

  /** When the first socket of a crowd joins. Crowds are numbered from 0. */
  public long arrivalNanos(int crowd) {
    long periodNanos = crowds.period.toNanos();
    return warmUp.toNanos() + crowd * periodNanos + (periodNanos - visitNanos()) / 2;
  }

  /** The number of the crowd that is present at this time, or {@link #NO_CROWD}. */
  int crowdAt(long nanos) {
    long sinceFirstNanos = nanos - arrivalNanos(0);
    long periodNanos = crowds.period.toNanos();
    return crowds.sockets > 0
            && sinceFirstNanos >= 0
            && sinceFirstNanos % periodNanos < visitNanos()
        ? (int) (sinceFirstNanos / periodNanos)
        : NO_CROWD;
  }

  private long visitNanos() {
    return crowds.ramp.plus(crowds.stay).toNanos();
  }
}
