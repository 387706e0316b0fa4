package io.tenure.host;

import com.google.protobuf.Message;
import io.micrometer.core.instrument.Gauge;
import io.tenure.cluster.Context;
import io.tenure.cluster.GroupClient;
import io.tenure.cluster.Layout;
import io.tenure.host.code.CodeSource;
import io.tenure.host.lease.IdleRelease;
import io.tenure.host.lease.Respite;
import io.tenure.host.lease.ReturningLoad;
import io.tenure.host.object.Activation;
import io.tenure.host.object.CallCheck;
import io.tenure.host.object.DeploymentFence;
import io.tenure.host.object.HostContext;
import io.tenure.host.rooms.Subscriptions;
import io.tenure.host.shard.ShardClient;
import io.tenure.host.state.MemoryBudget;
import io.tenure.host.turn.Messaging;
import io.tenure.runtime.CodeGate;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Turns;
import io.tenure.runtime.outgoing.EffectThreads;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Call;
import io.tenure.wire.CallRate;
import io.tenure.wire.CallRouter;
import io.tenure.wire.ClaimAhead;
import io.tenure.wire.ClockReading;
import io.tenure.wire.Contested;
import io.tenure.wire.Echo;
import io.tenure.wire.Group;
import io.tenure.wire.Leader;
import io.tenure.wire.ObjectUse;
import io.tenure.wire.Pace;
import io.tenure.wire.Ping;
import io.tenure.wire.PresenceReport;
import io.tenure.wire.Receiver;
import io.tenure.wire.Shares;
import io.tenure.wire.Unsubscribe;
import io.tenure.wire.WakeUp;
import io.tenure.wire.WayLost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * The host role. Renewals are sent from the same loop that serves calls, so a host whose loop is
 * stuck loses its leases.
 */
public final class Host implements Receiver {
  private static final Duration TICK = Duration.ofMillis(50);

  /** One shard that cannot be reached must not keep the host from the others for longer. */
  private static final Duration LONGEST_START = Duration.ofSeconds(4);

  /** The region's stores may be gone for good. */
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

  /** A call is checked just before its turn. This finds those that wait behind something stuck. */
  private static final Duration EXPIRY_SWEEP = Duration.ofMillis(200);

  private static final int TRAFFIC_SECONDS = 5;

  private final Context context;

  private final HostContext shared;
  final HostAdmission admission;
  private final CallIntake intake;
  private final Arrivals arrivals;
  private final WakeUps wakeUps;
  private final Map<Integer, ShardClient> residences = new TreeMap<>();

  private long mapVersion;
  private LongSupplier latenessNanos = () -> 0;
  private IntSupplier roomPercent = () -> 0;

  /** Until it has its tenancies it answers no ping, so edges go on choosing its stand-ins. */
  private boolean isStarting = true;

  /** Each shard's highest rate of calls since it last had none. */
  private final Map<Integer, Integer> mostTraffic = new TreeMap<>();

  private volatile Map<Integer, Integer> traffic = Map.of();
  private volatile int activationCount;
  private volatile boolean hasLeft;
  private volatile boolean wantsObjects;
  private volatile boolean keepsUp;
  private volatile long waitNanos;
  private volatile long tickedNanos;
  private volatile Optional<String> obstacle = Optional.of("no shard has been given to this host");

  /** A host whose objects' messages and calls go nowhere. */
  public Host(
      Context context,
      Function<String, Optional<ObjectType>> types,
      Turns turns,
      IdleRelease idleRelease,
      MemoryBudget memory) {
    this(context, types, turns, idleRelease, memory, (_, _, _) -> {}, EffectThreads.VIRTUAL);
  }

  public Host(
      Context context,
      Function<String, Optional<ObjectType>> types,
      Turns turns,
      IdleRelease idleRelease,
      MemoryBudget memory,
      CallRouter router,
      EffectThreads effectThreads) {
    this(context, CodeSource.fixed(types), turns, idleRelease, memory, router, effectThreads);
  }

  public Host(
      Context context,
      CodeSource code,
      Turns turns,
      IdleRelease idleRelease,
      MemoryBudget memory,
      CallRouter router,
      EffectThreads effectThreads) {
    this.context = context;
    this.tickedNanos = context.nanoTime();
    var asker = new GroupClient(context);
    var fence = new DeploymentFence(context, asker, code, residences::get);

    this.shared =
        new HostContext(
            context,
            turns,
            idleRelease,
            memory,
            asker,
            new Messaging(context, code, fence.stamping(router), effectThreads, memory),
            fence);
    this.intake = new CallIntake(shared, residences, this::residenceOf, this::release);
    this.admission = intake.admission;
    this.arrivals = new Arrivals(intake::takeAll);
    this.wakeUps = new WakeUps(shared, this::residenceOf);
    Gauge.builder("tenure.host.activations", () -> activationCount).register(context.meters());
    Gauge.builder("tenure.host.behind", () -> shared.isBehind() ? 1 : 0).register(context.meters());
    context.loop().every(TICK, this::tick);
    context
        .loop()
        .every(EXPIRY_SWEEP, () -> residences.values().forEach(ShardClient::dropExpiredCalls));
    context.loop().after(LONGEST_START.toNanos(), () -> isStarting = false);
    context.loop().every(Duration.ofSeconds(TRAFFIC_SECONDS), this::measureTraffic);
  }

  /** Says which of a {@link HostDispatcher}'s hosts this is. Call it before the first tick. */
  public void serveLoop(int number, int loops) {
    for (int share = 0; share < Shares.COUNT; share++) {
      shared.loopShares().set(share, Shares.loopOf(share, loops) == number);
    }
  }

  /** All object code then runs through this gate. Call it before the host takes calls. */
  public void runCodeThrough(CodeGate gate) {
    shared.messaging().gate = gate;
  }

  /** Lets the host see how many messages wait for its loop. Call it on that loop. */
  public void watchMailbox(IntSupplier length) {
    admission.mailboxLength = length;
  }

  /** A node whose replicas are catching up has no cores to spare, so its host declines claims. */
  public void watchNode(BooleanSupplier isCatchingUp) {
    shared.claimPolicy().watchNode(isCatchingUp);
  }

  /** Standbys hand no objects back to a host while it is cold. Call it on the host's loop. */
  public void watchWarmUp(BooleanSupplier isCold) {
    shared.claimPolicy().watchWarmUp(isCold);
  }

  /** While that is under way, a cold host takes objects slowly. Call it on the host's loop. */
  public void watchReturningLoad(BooleanSupplier isUnderWay) {
    shared.claimPolicy().watchReturningLoad(isUnderWay);
  }

  /**
   * For a host whose node has no store. Its whole region may have restarted with it, and the only
   * sign that the stores there have caught up is that they lead again. It declines claims until
   * then, unless it sees its cluster being founded. Call it on the host's loop, at the start.
   */
  public void awaitHomeLeaders() {
    shared.claimPolicy().awaitHomeLeaders(true);
    context
        .loop()
        .after(LONGEST_WAIT.toNanos(), () -> shared.claimPolicy().awaitHomeLeaders(false));
  }

  /** Why this host cannot serve yet, if it cannot. Any thread may ask. */
  public Optional<String> obstacle() {
    return obstacle;
  }

  /** Has edges choose other hosts, and gives up every lease and tenancy. There is no way back. */
  public void leave() {
    admission.announceStop();
    residences.values().forEach(ShardClient::leave);
  }

  /**
   * While a host stands aside it declines claims. It gives up its objects at the start, and later
   * any for which it refuses a call. Call it on the host's loop.
   */
  public void standAside(boolean standsAside) {
    boolean begins = standsAside && !shared.claimPolicy().isImpaired();
    shared.claimPolicy().setImpaired(standsAside);
    if (begins) {
      releaseObjects();
    }
  }

  /** See {@link Respite}. To be called on the host's loop, with each change. */
  public void setRespite(boolean standsAside) {
    shared.claimPolicy().setRespite(standsAside);
    if (standsAside) {
      residences.values().forEach(ShardClient::abandonObjects);
    }
  }

  /** Its answers to pings say these things of the whole process. Call it on the host's loop. */
  public void watchProcess(LongSupplier latenessNanos, IntSupplier roomPercent) {
    this.latenessNanos = latenessNanos;
    this.roomPercent = roomPercent;
  }

  /** How long a call waits for this loop and for its turn to be run. Any thread may ask. */
  public long waitNanos() {
    return Math.max(waitNanos, context.nanoTime() - tickedNanos - TICK.toNanos());
  }

  /** Whether others may hand it further objects. Any thread may ask. */
  public boolean wantsObjects() {
    return wantsObjects;
  }

  /** Whether it takes objects, and their calls do not queue for it. Any thread may ask. */
  public boolean keepsUp() {
    return keepsUp;
  }

  private Ping answerToPing() {
    Ping.Builder answer =
        Ping.newBuilder()
            .setIsUnfit(shared.claimPolicy().declines() || admission.isStopping())
            .setIsFull(shared.isFull())
            .setLateMillis((int) Duration.ofNanos(latenessNanos.getAsLong()).toMillis())
            .setRoomPercent(roomPercent.getAsInt());
    residences.forEach(
        (shard, it) -> {
          if (it.mayHaveStrays()
              && ReturningLoad.isNotable(
                  traffic.getOrDefault(shard, 0), mostTraffic.getOrDefault(shard, 0))) {
            answer.addBusyShardsWithStrays(shard);
          }
        });
    return answer.build();
  }

  /** Whether it has lacked the cluster's code for a while. Call it on the host's loop. */
  public boolean lacksCode() {
    return shared.fence().isStuck();
  }

  private void release(String object) {
    residences.values().stream()
        .map(ShardClient::activations)
        .map(activations -> activations == null ? null : activations.get(object))
        .filter(Objects::nonNull)
        .toList()
        .forEach(Host::retire);
  }

  /** Whether the process could now end without keeping anybody waiting. Any thread may ask. */
  public boolean hasLeft() {
    return hasLeft;
  }

  /** By shard, the calls a second that have come lately. Any thread may ask. */
  public Map<Integer, Integer> traffic() {
    return traffic;
  }

  /** The objects that have had the most calls lately. Any thread may ask. */
  public List<CallRate> hottestObjects() {
    return intake.hotObjects.hottest();
  }

  /** Any thread may ask. */
  public List<ObjectUse> costliestObjects() {
    return shared.costlyObjects().costliest();
  }

  /** Each object is constructed afresh in its next turn. Leases and cached state stay. */
  public void dropInstances() {
    residences.values().forEach(shard -> shard.forEachActivation(Activation::discardInstance));
  }

  /** Gives up every object as soon as its running call has ended, but keeps taking new ones. */
  public void releaseObjects() {
    residences.values().forEach(shard -> shard.forEachActivation(Host::retire));
  }

  /** One that is still being claimed stays, unless its calls were checked against another jar. */
  private static void retire(Activation activation) {
    if (activation.isGranted() || activation.hasOutdatedType()) {
      activation.retire();
    }
  }

  @Override
  public void receive(Address from, Message message) {
    if (message instanceof Call call) {
      arrivals.add(from, call);
    } else {
      arrivals.passOn();
      receiveOther(from, message);
    }
  }

  private void receiveOther(Address from, Message message) {
    switch (message) {
      case BatchResult result -> {
        hearMarkAndTime(result);
        residenceOf(result.getShard()).receive(result);
      }
      case ClaimAhead claim
          when CallCheck.isSound(claim, context.layout()) && !shared.lacksIdSecret() ->
          residenceOf(claim.getShard()).claimAhead(claim.getObject(), claim.getIsNewName());
      case PresenceReport report -> shared.subscriptions().reported(from, report);
      case Contested contested -> residenceOf(contested.getShard()).contested(contested);
      case WakeUp wakeUp -> wakeUps.receive(from, wakeUp);
      case ClockReading reading -> shared.alarmTimers().heard(from, reading);
      case Answer answer -> {
        if (answer.hasLook()) {
          hearMarkAndTime(answer.getLook());
        } else if (answer.hasOpening()) {
          hearMarkAndTime(answer.getOpening());
        }
        shared.asker().answered(answer);
      }
      case Leader leader -> heardOf(from, leader);
      case Unsubscribe end ->
          shared.subscriptions().remove(new Subscriptions.Id(from, end.getSubscription()));
      case Pace pace ->
          shared
              .subscriptions()
              .pace(new Subscriptions.Id(from, pace.getSubscription()), pace.getEventsPerSecond());
      case WayLost _ -> {
        shared.subscriptions().endAllFrom(from);
        admission.linkLost(from.node());
      }
      case Echo echo -> admission.lag.returned(echo);
      case Ping _ when !isStarting -> context.outbox().send(from, answerToPing());
      default -> {}
    }
  }

  private void hearMarkAndTime(BatchResult result) {
    shared.fence().heard(result);
    shared.messaging().time.hear(result.getTime());
  }

  /** Calls that follow each other are taken together. */
  @Override
  public void receiveTogether(Runnable delivery) {
    arrivals.gatherDuring(delivery);
  }

  private void heardOf(Address from, Leader leader) {
    shared.asker().leaders().answeredBy(from);
    boolean isNews = shared.asker().heardOf(leader);
    if (context.layout().group(leader.getGroup()).getKind() == Group.Kind.PARTITION) {
      return;
    }
    if (isNews) {
      residenceOf(leader.getGroup()).leaderChanged();
    } else if (leader.getIsServing()) {
      residenceOf(leader.getGroup()).leaderServes();
    } else if (shared.asker().leaders().guess(leader.getGroup()).orElse("").equals(from.node())
        && !leader.getNode().equals(from.node())) {
      // The replica that we send to does not lead, or not yet, and so has dropped our batches.
      residenceOf(leader.getGroup()).refused();
    }
  }

  @Override
  public void linkLost(String node) {
    arrivals.passOn();
    shared.asker().linkLost(node);
    shared.subscriptions().endAllOf(node);
    admission.linkLost(node);
    residences.forEach(
        (shard, shardClient) -> {
          if (shared.asker().leaders().guess(shard).orElse("").equals(node)) {
            shardClient.suspectLoss();
          }
        });
  }

  private ShardClient residenceOf(int shard) {
    ShardClient shardClient = residences.get(shard);
    if (shardClient == null) {
      shardClient = new ShardClient(shared, shard);
      residences.put(shard, shardClient);
    }
    if (admission.isStopping()) {
      shardClient.leave();
    }
    return shardClient;
  }

  private void measureTraffic() {
    Map<Integer, Integer> rates = new TreeMap<>();
    residences.forEach((shard, it) -> rates.put(shard, it.takeCallCount() / TRAFFIC_SECONDS));
    rates.values().removeIf(rate -> rate == 0);
    traffic = rates;
    mostTraffic.keySet().retainAll(rates.keySet());
    rates.forEach((shard, rate) -> mostTraffic.merge(shard, rate, Math::max));
  }

  private void tick() {
    Layout layout = context.layout();
    if (layout.map().getVersion() != mapVersion) {
      mapVersion = layout.map().getVersion();
      if (mapVersion > 0 && !layout.canServe()) {
        // The cluster is being founded, so its stores have nothing to catch up with.
        shared.claimPolicy().awaitHomeLeaders(false);
      }
      layout.map().getRetiredShardsList().stream()
          .map(shard -> residences.remove(shard.getId()))
          .filter(Objects::nonNull)
          .forEach(ShardClient::shardRetired);
      layout.groups(Group.Kind.SHARD).stream()
          .filter(shard -> shard.getHostsList().contains(context.self().getId()))
          .forEach(shard -> residenceOf(shard.getId()));
    }
    shared.asker().tick();
    shared.fence().tick();
    intake.tick();
    shared.costlyObjects().tick(context.nanoTime());

    residences.values().forEach(ShardClient::tick);
    shared.memory().tick(residences.values().stream().mapToLong(ShardClient::recentKeyBytes).sum());
    admission.tick(residences);
    tickedNanos = context.nanoTime();
    waitNanos = admission.waitNanos() + shared.lateTurns().waitNanos(tickedNanos);
    wantsObjects = shared.wantsObjects();
    keepsUp = !shared.isBehind() && !shared.claimPolicy().declines();
    activationCount = residences.values().stream().mapToInt(ShardClient::activationCount).sum();
    hasLeft = admission.isStopping() && residences.values().stream().allMatch(ShardClient::hasLeft);
    if (!residences.isEmpty()) {
      Optional<String> lack =
          residences.entrySet().stream()
              .filter(entry -> entry.getValue().isAtFront() && !entry.getValue().isReady())
              .map(entry -> "this host has no tenancy on shard " + entry.getKey())
              .findFirst();
      isStarting &= lack.isPresent();
      obstacle = lack.or(shared.fence()::obstacle);
    } else if (isInReserve(context.layout())) {
      isStarting = false;
      obstacle = Optional.empty();
    }
  }

  /** Its region has no shard, and every shard has hosts nearer to its replicas. */
  private boolean isInReserve(Layout layout) {
    List<Group> shards = layout.groups(Group.Kind.SHARD);
    return layout.node(context.self().getId()).isPresent()
        && !shards.isEmpty()
        && shards.stream()
            .allMatch(
                it -> it.getHostsCount() > 0 && !it.getHome().equals(context.self().getRegion()));
  }
}
