package io.tenure.host.shard;

import io.tenure.cluster.Crew;
import io.tenure.host.commit.OutputGate;
import io.tenure.host.object.Activation;
import io.tenure.host.object.Activations;
import io.tenure.host.object.Tenancy;
import io.tenure.wire.Address;
import io.tenure.wire.ClaimAhead;
import io.tenure.wire.Question;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives up a tenancy's strays: the objects that another host should own, and could. That host
 * starts each from storage. It costs nothing while there are none.
 *
 * <p>Two things are limited: the objects that go in a tick, since each costs a claim, and the calls
 * that go with them ({@link HandoverPace}).
 */
final class Rebalancer {
  /** An edge that cannot reach the rightful host brings its objects straight back. */
  private static final long STAY_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long ASK_EVERY_NANOS = Duration.ofMillis(500).toNanos();
  private static final long NEWS_LASTS_NANOS = 3 * ASK_EVERY_NANOS;
  private static final long REST_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int LOOKS_PER_TICK = 1000;

  /** Between neighbours there is no hurry: the whole tenancy would take twenty seconds. */
  private static final int TICKS_FOR_ALL = 400;

  /** A host that is behind refuses calls until enough objects have gone. */
  private static final int TICKS_FOR_ALL_IF_BEHIND = 100;

  private static final int LEAST_PER_TICK = 10;

  /** Until a standby has handed an object back, each of its calls crosses to another region. */
  private static final int PER_TICK_FROM_AFAR = 250;

  /** The host that they return to may have just started, and its code is slow until compiled. */
  private static final long RAMP_NANOS = Duration.ofSeconds(5).toNanos();

  /** An object counts as busy if it has been called this recently. */
  private static final long BUSY_NANOS = Duration.ofMillis(100).toNanos();

  private final Tenancy tenancy;
  private final String self;

  /** By receiver, for as long as there are strays. */
  private final Map<String, HandoverPace> paces = new HashMap<>();

  private Crew crew;
  private List<String> steadyHosts = List.of();
  private boolean isAsking;
  private long askedNanos;
  private long answeredNanos;
  private long restUntilNanos;
  private long rampStartedNanos;
  private long releasedNanos;
  private boolean needsRound;

  /**
   * Every other round of a standby, or of a host that is behind, skips most idle objects. So most
   * calls move first.
   */
  private boolean prefersBusy;

  /** The pace has kept a busy object back in this round, so the next prefers busy ones too. */
  private boolean hasKeptBusyObject;

  private int partsLeft;
  private int nextPart;
  private int mostObjects;
  private int releasesLeft;
  private int releasesInTick;

  Rebalancer(Tenancy tenancy, Crew crew) {
    this.tenancy = tenancy;
    this.self = tenancy.shared.context().self().getId();
    this.crew = crew;
    long nowNanos = tenancy.nanoTime();
    // Nothing could go sooner, and in a failover the shard has enough questions to answer.
    this.restUntilNanos = nowNanos + STAY_NANOS;
    this.releasedNanos = nowNanos - RAMP_NANOS;
    this.askedNanos = nowNanos - ASK_EVERY_NANOS;
    this.answeredNanos = nowNanos - NEWS_LASTS_NANOS;
  }

  void expectStrays() {
    if (!needsRound && partsLeft == 0) {
      // None could go sooner, and a host that is taking objects over has no time for a search.
      restUntilNanos = tenancy.nanoTime() + STAY_NANOS;
    }
    needsRound = true;
  }

  boolean mayHaveStrays() {
    return needsRound || partsLeft > 0;
  }

  void tick(Crew latest) {
    needsRound |= !latest.choosesLike(crew);
    crew = latest;
    long nowNanos = tenancy.nanoTime();
    if (partsLeft == 0 && !needsRound) {
      paces.clear();
    }
    paces.forEach((host, pace) -> pace.tick(steadyHosts.contains(host), nowNanos));
    if (partsLeft == 0 && needsRound && nowNanos - restUntilNanos >= 0) {
      needsRound = false;
      partsLeft = Activations.PARTS;
      prefersBusy =
          (!prefersBusy || hasKeptBusyObject)
              && (crew.isStandby(self) || tenancy.shared.isBehind());
      hasKeptBusyObject = false;
      mostObjects = tenancy.activations.size();
    }
    if (partsLeft > 0 || !paces.isEmpty()) {
      askWhoIsSteady(nowNanos);
    }
    if (partsLeft > 0 && nowNanos - answeredNanos < NEWS_LASTS_NANOS) {
      goOn(nowNanos);
    }
  }

  private void askWhoIsSteady(long nowNanos) {
    if (!isAsking && nowNanos - askedNanos >= ASK_EVERY_NANOS) {
      isAsking = true;
      askedNanos = nowNanos;
      tenancy.ask(
          Question.newBuilder().setRoster(Question.Plain.getDefaultInstance()),
          () -> true,
          answer -> {
            isAsking = false;
            answeredNanos = tenancy.nanoTime();
            steadyHosts = answer.getRoster().getSteadyHostsList();
          });
    }
  }

  private void goOn(long nowNanos) {
    if (nowNanos - releasedNanos >= RAMP_NANOS) {
      rampStartedNanos = nowNanos;
    }
    releasesInTick = 0;
    // A part is taken whole, and what that overdraws is owed by the next ticks.
    releasesLeft = Math.min(releasesLeft, 0) + releasesPerTick(nowNanos);
    for (int looks = 0; partsLeft > 0 && releasesLeft > 0 && looks < LOOKS_PER_TICK; partsLeft--) {
      for (Activation activation : tenancy.activations.copyOfPart(nextPart)) {
        looks++;
        visit(activation, nowNanos);
      }
      nextPart = (nextPart + 1) % Activations.PARTS;
    }
    restUntilNanos = prefersBusy ? nowNanos : nowNanos + REST_NANOS;
  }

  private int releasesPerTick(long nowNanos) {
    long wanted =
        crew.isStandby(self)
            ? PER_TICK_FROM_AFAR * (nowNanos - rampStartedNanos) / RAMP_NANOS
            : mostObjects / (tenancy.shared.isBehind() ? TICKS_FOR_ALL_IF_BEHIND : TICKS_FOR_ALL);
    return Math.clamp(wanted, LEAST_PER_TICK, PER_TICK_FROM_AFAR);
  }

  private void visit(Activation activation, long nowNanos) {
    if (crew.ownerOf(activation.object).orElse(self).equals(self)) {
      return;
    }
    String best =
        crew.choose(activation.object, host -> host.equals(self) || steadyHosts.contains(host))
            .orElse(self);
    boolean isBusy = nowNanos - activation.lastCalledNanos() <= BUSY_NANOS;
    boolean isLeftForLater = prefersBusy && releasesInTick >= LEAST_PER_TICK && !isBusy;
    if (best.equals(self)
        || isLeftForLater
        || !activation.isGranted()
        || !activation.hasServedFor(STAY_NANOS)) {
      needsRound = true;
    } else if (!paces
        .computeIfAbsent(best, _ -> new HandoverPace(nowNanos))
        .tryMove(activation.callsPerSecond())) {
      needsRound = true;
      hasKeptBusyObject |= isBusy;
    } else {
      releasesLeft--;
      releasesInTick++;
      releasedNanos = nowNanos;
      tenancy.shared.handovers().increment();
      tenancy.makeWayFor(activation.object);
      activation.retire();
      // Hosts whose maps disagree would otherwise pass an idle object to and fro for ever.
      if (activation.isClosed() && activation.hasBeenCalled()) {
        tenancy.hold(tenancy.nextBatch(), new Invitation(best, activation.object));
      }
    }
  }

  /** Once the release has been applied, the next host claims the object ahead of its next call. */
  private final class Invitation implements OutputGate.Output {
    private final String host;
    private final String object;

    Invitation(String host, String object) {
      this.host = host;
      this.object = object;
    }

    @Override
    public int bytes() {
      return object.length();
    }

    @Override
    public void send() {
      ClaimAhead claim =
          ClaimAhead.newBuilder().setShard(tenancy.shard()).setObject(object).build();
      tenancy.shared.context().outbox().send(Address.host(host), claim);
    }

    @Override
    public void abandon() {}
  }
}
