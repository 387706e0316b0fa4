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
 * Has a host that gets almost no CPU leave its objects to hosts that do.
 *
 * <p>Renewing a tenancy takes very little, so such a host would keep its objects although their
 * calls wait for many seconds. Late timers raise the suspicion, and a {@link Probe} decides it. A
 * host that is merely overloaded passes the probe, and would only spread its overload by giving
 * objects away.
 *
 * <p>A starved host stands aside only for a host that has room, and only while some host is fit. It
 * takes objects again once it has passed several probes in a row. See journal/slow-hosts.md.
 */
public final class Starvation implements Receiver {
  private static final Logger log = LoggerFactory.getLogger(Starvation.class);

  public enum State {
    WELL,
    /** It gets almost no CPU, but no other host would do better. */
    STARVED,
    STANDING_ASIDE
  }

  /** Tries to use a core for a moment, and tells on the caller's loop whether it got none. */
  public interface Probe {
    void run(Consumer<Boolean> isStarved);
  }

  /** On a machine that is only full, a thread gets a core within a few milliseconds. */
  public static final long LONG_WAIT_NANOS = Duration.ofMillis(30).toNanos();

  /** Up to half as much again is added at random, since a CPU quota has a period of its own. */
  private static final long TICK_NANOS = Duration.ofMillis(200).toNanos();

  private static final int LAST_FOUR_TICKS = 0b1111;
  private static final int LATE_TICKS_FOR_SUSPICION = 2;

  /** One pause of the whole process can fail one probe. */
  private static final int PROBES_TO_FAIL = 2;

  private static final int PROBES_TO_PASS = 4;

  /** A probe takes a core, so a loop that is late for reasons of its own causes only a few. */
  private static final long REST_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long LONGEST_PAUSE_NANOS = Duration.ofMinutes(5).toNanos();
  private static final long WORD_LASTS_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int HOSTS_ASKED_PER_TICK = 2;

  private final Context context;
  private final Probe probe;
  private final Consumer<State> onChange;
  private volatile State state = State.WELL;
  private int lateTicks;
  private boolean isProbing;

  /** How many probes in a row have contradicted the state. */
  private int contraryProbes;

  private long nextProbeNanos;

  /** How long it stays starved at least. That doubles with each relapse. */
  private long pauseNanos = REST_NANOS;

  private long recoveredNanos;
  private long heardOfRoomNanos;
  private long heardOfFitHostNanos;

  public Starvation(Context context, Probe probe, Consumer<State> onChange) {
    this.context = context;
    this.probe = probe;
    this.onChange = onChange;
    nextProbeNanos = context.nanoTime();
    recoveredNanos = nextProbeNanos - LONGEST_PAUSE_NANOS;
    heardOfRoomNanos = nextProbeNanos - WORD_LASTS_NANOS;
    heardOfFitHostNanos = heardOfRoomNanos;
    scheduleTick();
  }

  /** Any thread may ask. */
  public State state() {
    return state;
  }

  @Override
  public void receive(Address from, Message message) {
    if (message instanceof Ping answer && !answer.getIsUnfit()) {
      heardOfFitHostNanos = context.nanoTime();
      heardOfRoomNanos = answer.getIsFull() ? heardOfRoomNanos : heardOfFitHostNanos;
      reconsiderStandingAside();
    }
  }

  private void scheduleTick() {
    long waitNanos = TICK_NANOS + context.random().nextLong(TICK_NANOS / 2);
    long dueNanos = context.nanoTime() + waitNanos;
    context.loop().after(waitNanos, () -> tick(context.nanoTime() - dueNanos));
  }

  private void tick(long lateNanos) {
    scheduleTick();
    lateTicks = (lateTicks << 1 | (lateNanos > LONG_WAIT_NANOS ? 1 : 0)) & LAST_FOUR_TICKS;
    boolean isStarved = state != State.WELL;
    boolean isSuspect = Integer.bitCount(lateTicks) >= LATE_TICKS_FOR_SUSPICION;
    if ((isStarved || isSuspect) && !isProbing && context.nanoTime() - nextProbeNanos >= 0) {
      isProbing = true;
      probe.run(this::probed);
    }
    if (isStarved || contraryProbes > 0) {
      CrewMates.pingSome(context, HOSTS_ASKED_PER_TICK);
      reconsiderStandingAside();
    }
  }

  private void probed(boolean seemsStarved) {
    boolean isStarved = state != State.WELL;
    contraryProbes = seemsStarved != isStarved ? contraryProbes + 1 : 0;
    if (contraryProbes > 0 && contraryProbes < (isStarved ? PROBES_TO_PASS : PROBES_TO_FAIL)) {
      probe.run(this::probed);
      return;
    }
    long nowNanos = context.nanoTime();
    isProbing = false;
    contraryProbes = 0;
    nextProbeNanos = nowNanos + REST_NANOS;
    if (seemsStarved && !isStarved) {
      boolean isRelapse = nowNanos - recoveredNanos < LONGEST_PAUSE_NANOS;
      pauseNanos = isRelapse ? Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS) : REST_NANOS;
      nextProbeNanos = nowNanos + pauseNanos;
      become(State.STARVED);
      reconsiderStandingAside();
    } else if (isStarved && !seemsStarved) {
      recoveredNanos = nowNanos;
      nextProbeNanos = nowNanos;
      become(State.WELL);
    }
  }

  /** A host that has become full by taking these objects is still better than this one. */
  private void reconsiderStandingAside() {
    long nowNanos = context.nanoTime();
    if (state == State.STARVED && nowNanos - heardOfRoomNanos < WORD_LASTS_NANOS) {
      become(State.STANDING_ASIDE);
    } else if (state == State.STANDING_ASIDE
        && nowNanos - heardOfFitHostNanos >= WORD_LASTS_NANOS) {
      become(State.STARVED);
    }
  }

  private void become(State next) {
    state = next;
    switch (next) {
      case WELL -> log.info("This host gets its cores again, and takes objects");
      case STARVED -> log.warn("This host gets almost no CPU");
      case STANDING_ASIDE -> log.warn("This host leaves its objects to other hosts");
    }
    onChange.accept(next);
  }
}
