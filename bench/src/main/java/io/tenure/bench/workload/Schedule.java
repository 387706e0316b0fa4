package io.tenure.bench.workload;

import io.tenure.bench.workload.Request.Target;
import java.util.random.RandomGenerator;

/** The endless stream of a generator's requests. Equal seeds give equal streams. */
public final class Schedule {
  // A prime above any count of objects: its multiples visit each once, in a scattered order.
  private static final long DORMANT_STRIDE = 2_654_435_761L;

  private final Workload workload;
  private final Population population;
  private final Seating seating;
  private final RandomGenerator random;
  private double rate;
  private double earlierNanos;
  private double dueNanos;
  private int dormantUsed;
  private int newUsed;

  public Schedule(
      Workload workload, Population population, Seating seating, RandomGenerator random) {
    this.workload = workload;
    this.population = population;
    this.seating = seating;
    this.random = random;
    this.rate = workload.rate();
  }

  /** Refuses a workload that would have to wake the same dormant object twice. */
  public static void requireEnoughDormant(Workload workload) {
    double wakes =
        workload.rate() * workload.shares().dormant() * workload.times().total().toMillis() / 1e3;
    if (wakes > workload.census().dormant()) {
      throw new IllegalArgumentException(
          "the run would wake %.0f dormant objects, and has %d: raise objects.named"
              .formatted(Math.ceil(wakes), workload.census().dormant()));
    }
  }

  /** Leaves out the cold objects that earlier runs may have touched. */
  public Schedule after(Usage earlier) {
    dormantUsed = earlier.dormant();
    newUsed = earlier.fresh();
    return this;
  }

  /** Counts time from 0 again. Popularity drifts on, and no cold object is drawn a second time. */
  public void resumeAt(double newRate) {
    rate = newRate;
    earlierNanos += dueNanos;
    dueNanos = 0;
  }

  public Request next() {
    Traffic traffic = workload.traffic();
    // Dropping some of a Poisson stream's arrivals at random leaves a slower Poisson stream.
    double rateShare;
    do {
      dueNanos += random.nextExponential() * 1e9 / rate;
      rateShare = traffic.rateShareAt((long) dueNanos);
    } while (rateShare < 1 && random.nextDouble() >= rateShare);
    int crowd = traffic.crowdAt((long) dueNanos);
    if (crowd != Traffic.NO_CROWD
        && dueNanos < workload.times().total().toNanos()
        && random.nextDouble() * rate * rateShare < traffic.crowds().rate()) {
      return request(seating.roomOfCrowd(crowd), Target.ACTIVE, Request.OVER_HTTP);
    }
    Workload.Census census = workload.census();
    double draw = random.nextDouble();
    if (draw < workload.shares().dormant()) {
      int scattered = (int) (dormantUsed++ * DORMANT_STRIDE % census.dormant());
      return request(census.active() + scattered, Target.DORMANT, Request.OVER_HTTP);
    }
    if (draw < workload.shares().dormant() + workload.shares().fresh()) {
      return request(census.named() + newUsed++, Target.NEW, Request.OVER_HTTP);
    }
    int rank = workload.popularity().rankAt(random.nextDouble());
    int object = seating.objectAt(rank, (long) (earlierNanos + dueNanos));
    return request(object, Target.ACTIVE, seating.draw(object, random));
  }

  private Request request(int object, Target target, int seat) {
    boolean write = random.nextDouble() < workload.shares().write();
    int region =
        seat == Request.OVER_HTTP
            ? population.client(object, random.nextDouble())
            : seating.seats().get(seat).region();
    return new Request((long) dueNanos, object, target, write, region, seat);
  }
}
