package io.tenure.host.lease;

import com.google.protobuf.Message;
import io.tenure.cluster.Context;
import io.tenure.wire.Address;
import io.tenure.wire.Ping;
import io.tenure.wire.Receiver;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a late host leave its objects to its {@link Successors}, if they would serve them sooner.
 *
 * <p>Renewing a tenancy takes very little, so such a host would keep its objects although their
 * calls wait for many seconds. Three things must hold. Its {@link Lateness} lasts. The successors
 * have room, and are so much less late that it pays for the move and the distance. And the lateness
 * would not follow the objects, as a flood's does: a {@link Probe} finds that something else takes
 * the machine.
 *
 * <p>It takes objects again once it can have a core, or when its successors need it. They return
 * only as fast as it keeps up. See journal/lateness.md.
 */
public final class Respite implements Receiver {
  private static final Logger log = LoggerFactory.getLogger(Respite.class);

  /** Tries to use a core for a moment, and tells on the caller's loop how that went. */
  public interface Probe {
    void run(Consumer<Reading> then);
  }

  /**
   * What a probe has found.
   *
   * @param absentPart the part of its time for which it had no core
   * @param coresUsed what the whole process used meanwhile
   * @param cores what the process may use
   */
  public record Reading(double absentPart, double coresUsed, int cores) {
    /** If the process has used most of its cores, then its own threads kept the probe waiting. */
    boolean showsAbsenceOver(double part) {
      return absentPart > part && coresUsed < cores * 2.0 / 3;
    }

    /** So little work is no flood, and fits even on a machine that has no idle time. */
    boolean isTrickle() {
      return coresUsed < 0.15;
    }
  }

  /** Moving costs each object a claim and a load, which is not worth it for a smaller gain. */
  private static final long LEAST_GAIN_NANOS = Duration.ofMillis(150).toNanos();

  private static final Duration TICK = Duration.ofMillis(250);

  /** With a probe that is absent for more of its time, the lateness is the machine's. */
  private static final double NOTABLE_ABSENCE = 0.5;

  /** With more than this, no backlog will drain soon, and the host is not worth another try. */
  private static final double GRAVE_ABSENCE = 2.0 / 3;

  /** One pause of the whole process can fail one probe. */
  private static final int PROBES_TO_FAIL = 2;

  private static final int PROBES_TO_PASS = 4;

  /** A probe takes a core, so a host that is late for reasons of its own runs only a few. */
  private static final long REST_NANOS = Duration.ofSeconds(3).toNanos();

  /**
   * The host is unready through a pause, even if it is sound, and so holds up a rolling restart.
   */
  private static final long LONGEST_PAUSE_NANOS = Duration.ofSeconds(30).toNanos();

  /** To stand aside again within this time is a relapse. */
  private static final long RELAPSE_NANOS = Duration.ofMinutes(5).toNanos();

  /** Time to find that one successor is silent, and to hear from the next. */
  private static final long ALONE_NANOS = Duration.ofSeconds(5).toNanos();

  private final Context context;
  private final Lateness lateness;
  private final Probe probe;
  private final Consumer<Boolean> onChange;
  private final Successors successors;
  private volatile boolean standsAside;
  private boolean isProbing;
  private long nextProbeNanos;

  /** How many probes in a row have spoken for a change. */
  private int contraryProbes;

  private Reading latest = new Reading(0, 1, 1);

  /** How long it stands aside at least. That doubles with each relapse. */
  private long pauseNanos = REST_NANOS;

  private long returnedNanos;
  private long lateNanos;
  private long heardOfFitHostNanos;

  /** The last argument is told whether the host stands aside. */
  public Respite(Context context, Lateness lateness, Probe probe, Consumer<Boolean> onChange) {
    this.context = context;
    this.lateness = lateness;
    this.probe = probe;
    this.onChange = onChange;
    successors = new Successors(context);
    nextProbeNanos = context.nanoTime();
    returnedNanos = nextProbeNanos - RELAPSE_NANOS;
    lateNanos = nextProbeNanos - REST_NANOS;
    context.loop().every(TICK, this::tick);
  }

  /** Any thread may ask. */
  public boolean standsAside() {
    return standsAside;
  }

  @Override
  public void receive(Address from, Message message) {
    if (message instanceof Ping answer) {
      successors.answered(from.node(), answer);
    }
  }

  private void tick() {
    long nowNanos = context.nanoTime();
    boolean isLate = lateness.usualNanos() > LEAST_GAIN_NANOS;
    lateNanos = isLate ? nowNanos : lateNanos;
    if (!standsAside && nowNanos - lateNanos >= REST_NANOS) {
      contraryProbes = 0;
      successors.forget();
      return;
    }
    successors.ask();
    // A probe would take a core from the calls, and to no purpose if nobody could do better.
    boolean wantsProbe =
        standsAside || (isLate && successors.areQuickerThan(gainOf(lateness.usualNanos()), false));
    if (wantsProbe && !isProbing && nowNanos - nextProbeNanos >= 0) {
      isProbing = true;
      probe.run(this::probed);
    }
    reconsider();
  }

  private static long gainOf(long lateNanos) {
    return lateNanos - LEAST_GAIN_NANOS;
  }

  private void probed(Reading reading) {
    boolean isContrary =
        standsAside ? !justifiesStayingAside(reading) : reading.showsAbsenceOver(NOTABLE_ABSENCE);
    contraryProbes = isContrary ? contraryProbes + 1 : 0;
    latest = reading;
    if (isContrary && contraryProbes < (standsAside ? PROBES_TO_PASS : PROBES_TO_FAIL)) {
      probe.run(this::probed);
      return;
    }
    isProbing = false;
    nextProbeNanos = context.nanoTime() + REST_NANOS;
    reconsider();
  }

  /** Successors without room need whatever this host can serve. */
  private boolean justifiesStayingAside(Reading reading) {
    return reading.showsAbsenceOver(GRAVE_ABSENCE)
        && (reading.isTrickle() || successors.haveRoom());
  }

  private void reconsider() {
    long nowNanos = context.nanoTime();
    heardOfFitHostNanos = successors.haveFitHost() ? nowNanos : heardOfFitHostNanos;
    if (!standsAside && shouldStandAside()) {
      boolean isRelapse = nowNanos - returnedNanos < RELAPSE_NANOS;
      pauseNanos = isRelapse ? Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS) : REST_NANOS;
      nextProbeNanos = nowNanos + pauseNanos;
      log.warn(
          "Calls wait {} ms for this host, so it leaves its objects to other hosts",
          Duration.ofNanos(lateness.usualNanos()).toMillis());
      change(true);
    } else if (standsAside
        && (contraryProbes >= PROBES_TO_PASS || nowNanos - heardOfFitHostNanos >= ALONE_NANOS)) {
      returnedNanos = nowNanos;
      nextProbeNanos = nowNanos;
      log.info("This host takes objects again");
      change(false);
    }
  }

  private boolean shouldStandAside() {
    long nanos =
        latest.showsAbsenceOver(GRAVE_ABSENCE) ? lateness.usualNanos() : lateness.lastingNanos();
    return !isProbing
        && contraryProbes >= PROBES_TO_FAIL
        && successors.areQuickerThan(gainOf(nanos), /* needsRoom= */ !latest.isTrickle());
  }

  private void change(boolean standsAside) {
    this.standsAside = standsAside;
    contraryProbes = 0;
    onChange.accept(standsAside);
  }
}
