package io.tenure.edge.routing;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.Message;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.loop.Loop;
import io.tenure.loop.PassWallClock;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.CallBody;
import io.tenure.wire.Events;
import io.tenure.wire.Group;
import io.tenure.wire.Pace;
import io.tenure.wire.PassedOn;
import io.tenure.wire.Ping;
import io.tenure.wire.PresenceView;
import io.tenure.wire.Reply;
import io.tenure.wire.Unsubscribe;
import io.tenure.wire.WayLost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** What a lane has out with each host, attempts and subscriptions, and when to give up on them. */
public final class Hosts {
  private static final long SLOW_NANOS = Duration.ofMillis(700).toNanos();

  /** A last resort, longer than a turn may take. Lost links and dead hosts are noticed sooner. */
  private static final long TIMEOUT_NANOS = Duration.ofMillis(6500).toNanos();

  /** A dead host's tenancy would have ended by now, so this one is alive but out of our reach. */
  private static final long CUT_OFF_NANOS = Duration.ofSeconds(4).toNanos();

  /** Resending to a host that is merely slow makes it slower, so only one call in ten may. */
  private static final int CALLS_PER_RESEND = 10;

  private static final int MAX_BUDGET = 1000 * CALLS_PER_RESEND;

  /** A lost region may have had a hundred hosts, and each ping to one means dialling it. */
  private static final int SUSPECTS_PER_TICK = 2;

  /** An attempt that was given up for taking too long, while its call may still be open. */
  private record Overdue(PendingCall call, Hint route) {}

  private final Context context;
  private final Loop loop;
  private final Rosters rosters;
  private final Peers peers;
  private final Set<Integer> troubled = new HashSet<>();
  private final SequencedSet<String> suspects = new LinkedHashSet<>();
  private final OpenTable<PendingCall> attempts;
  private final Map<Long, Overdue> overdue = new LinkedHashMap<>();
  private final Call.Builder nextAttempt = Call.newBuilder();
  private final PassWallClock wallClock;
  private final int clockId;
  private int budget = MAX_BUDGET;

  /** A host's messages come together. It may be null. */
  private Peer lastHeard;

  @SuppressWarnings("UnusedVariable") // Writing it keeps the compiler from dropping the touches.
  private int touched;

  public Hosts(Context context, Rosters rosters) {
    this.context = context;
    this.loop = context.loop();
    this.rosters = rosters;
    this.peers = new Peers(context);
    this.attempts = new OpenTable<>(context.firstId());
    this.wallClock = new PassWallClock(loop);
    this.clockId = Long.hashCode(context.nanoTime());
  }

  public boolean isDown(String host) {
    return peerOf(host).pulse.isDown();
  }

  boolean isGivenUp(String host) {
    return peerOf(host).pulse.isGivenUp(context.nanoTime());
  }

  boolean isFlapping(String host) {
    return peerOf(host).pulse.isFlapping(context.nanoTime());
  }

  boolean isStopping(String host) {
    return peerOf(host).pulse.isStopping();
  }

  /** A host that this node's map lacks has left, has joined unheard of, or was made up. */
  boolean isCutOff(String host) {
    if (context.layout().node(host).isEmpty()) {
      return true;
    }
    HostFailureDetector pulse = peerOf(host).pulse;
    return pulse.isDown() && pulse.downForNanos(context.nanoTime()) > CUT_OFF_NANOS;
  }

  /**
   * One of the shard's hosts seems down. Its neighbours may be too, and finding that out for each
   * in turn would take seconds, so all are pinged now. That also warms the links to the standbys.
   */
  void troubleAt(int shard) {
    if (troubled.add(shard)) {
      rosters.check(shard);
      context.layout().group(shard).getHostsList().forEach(host -> peerOf(host).pulse.doubt());
    }
  }

  /** The lane's one builder, which has nothing but the time. */
  Call.Builder newAttempt() {
    return nextAttempt.clear().setSentNanos(loop.passNanos()).setClockId(clockId);
  }

  void send(Peer peer, Hint route, Call.Builder attempt, PendingCall call) {
    budget = Math.min(MAX_BUDGET, budget + 1);
    peer.attempts++;
    call.peer = peer;
    call.route = route;
    call.attemptId = attempts.add(call, attempt.getSentNanos());
    long leftMillis = (long) attempt.getTimeLeftMillis() + OpenCalls.REPLY_MILLIS;
    attempt.setGivenUpWallMillis(wallClock.millis() + peer.aheadMillis + leftMillis);
    Call built = attempt.setId(call.attemptId).build();
    // The builder must not keep large arguments in memory.
    attempt.setBody(CallBody.EMPTY);
    peer.send(built);
  }

  /** Stops waiting for the reply to the call's attempt, if it still does. */
  void forget(PendingCall call) {
    if (call.peer != null) {
      call.peer.attempts--;
      call.peer = null;
      attempts.remove(call.attemptId);
    }
  }

  /** For the reply that is being dealt with. The subscription keeps to the way that it came. */
  public Subscription subscribed(long id, Hint route, Subscription.Listener listener) {
    Peer peer = lastHeard;
    var subscription = new Subscription(id, route, peer, listener);
    peer.subscriptions.put(id, subscription);
    return subscription;
  }

  public void pace(Subscription subscription, int eventsPerSecond) {
    Pace pace =
        Pace.newBuilder()
            .setSubscription(subscription.id())
            .setEventsPerSecond(eventsPerSecond)
            .build();
    subscription.send(pace);
  }

  private static void unsubscribe(Peer peer, long id) {
    peer.send(Unsubscribe.newBuilder().setSubscription(id).build());
  }

  /** Whatever a host says shows that it is alive. */
  private Peer heardFrom(Address host) {
    if (lastHeard == null || !lastHeard.isAt(host)) {
      lastHeard = peers.at(host);
    }
    lastHeard.pulse.heard(loop.passNanos());
    return lastHeard;
  }

  /** For any message but a reply. */
  public void receive(Address host, Message message) {
    if (message instanceof WayLost) {
      linkLost(peers.at(host));
      return;
    }
    Peer peer = heardFrom(host);
    switch (message) {
      case Events events -> {
        Subscription subscription = peer.subscriptions.get(events.getSubscription());
        if (subscription != null) {
          subscription.listener.events(events);
        } else {
          unsubscribe(peer, events.getSubscription());
        }
      }
      case PresenceView view -> {
        Subscription subscription = peer.subscriptions.get(view.getSubscription());
        if (subscription != null) {
          subscription.listener.view(view);
        }
      }
      case Unsubscribe end -> ended(peer, end.getSubscription());
      case PassedOn notice -> passedOn(peer, notice);
      default -> {}
    }
  }

  /** The attempt stays the same one, and its reply now comes from another host. */
  private void passedOn(Peer peer, PassedOn notice) {
    PendingCall call = attemptWith(peer, notice.getId());
    if (call == null) {
      return;
    }
    String host = notice.getHost();
    if (context.layout().isHost(host)
        && call.passedOn(new Hint(notice.getShard(), host, 0, 0))
        && !isDown(host)) {
      peer.attempts--;
      call.peer = peers.on(peer.way, host);
      call.peer.attempts++;
    } else {
      lose(notice.getId(), /* blameRoute= */ false);
    }
  }

  /** Takes any message from a gateway. Returns whether what it carries may be believed. */
  public boolean heardFromGateway(String gateway, Message message) {
    return peers.ways.heard(gateway, message);
  }

  boolean hasGatewayTo(String region) {
    return !peers.ways.toward(region).isDirect();
  }

  /** It changes whenever {@link #peerOf} may have. */
  int waysVersion() {
    return peers.version();
  }

  private void ended(Peer peer, long id) {
    Subscription subscription = peer.subscriptions.get(id);
    if (subscription != null) {
      subscription.lose();
    } else if (attemptWith(peer, id) != null) {
      // It has ended before the reply that starts it got through the output gate.
      lose(id, /* blameRoute= */ false);
    }
  }

  private PendingCall attemptWith(Peer peer, long id) {
    PendingCall call = attempts.get(id);
    return call != null && peer.equals(call.peer) ? call : null;
  }

  /**
   * The calls that these answer have mostly left the processor's cache while they waited. Touching
   * them all first lets their fetches from memory overlap.
   */
  public void expect(List<Message> coming) {
    int sum = 0;
    for (int i = 0; coming.size() > 1 && i < coming.size(); i++) {
      PendingCall call = coming.get(i) instanceof Reply reply ? attempts.get(reply.getId()) : null;
      sum += call == null ? 0 : call.touch();
    }
    touched = sum;
  }

  public void replied(Address host, Reply reply) {
    Peer peer = heardFrom(host);
    peer.pulse.saidStopping(reply.getHostIsStopping());
    PendingCall call = attemptWith(peer, reply.getId());
    if (call != null) {
      long nowNanos = loop.passNanos();
      if (nowNanos - attempts.sinceNanos(reply.getId()) > TIMEOUT_NANOS / 2) {
        peer.pulse.answeredLate(nowNanos);
      }
      forget(call);
      if (!reply.isPlain() && reply.getWallMillis() != 0) {
        peer.aheadMillis = reply.getWallMillis() - loop.wallMillis();
      }
      call.replied(peer.host, reply);
    } else if (reply.getSubscribed()) {
      // A subscription that we had given up on has started after all.
      unsubscribe(peer, reply.getId());
    } else {
      Overdue late = overdue.remove(reply.getId());
      if (late != null && late.route().host().equals(peer.host) && late.call().takesLateReply()) {
        late.call().repliedLate(late.route(), reply);
      }
    }
  }

  public void linkLost(String node) {
    List<Peer> behind = peers.gatewayLost(node);
    if (!behind.isEmpty()) {
      loseAll(behind, (_, _) -> true);
    }
    peers.direct(node).ifPresent(this::linkLost);
  }

  private void linkLost(Peer peer) {
    peer.pulse.markDown(context.nanoTime());
    loseAll(List.of(peer), (_, _) -> true);
  }

  /** Gives up on everything that was sent under a tenancy that has since ended. */
  public void rosterChanged() {
    loseAll(peers.all(), (_, route) -> rosters.hasEnded(route));
  }

  public void tick() {
    long nowNanos = context.nanoTime();
    budget = Math.min(MAX_BUDGET, budget + CALLS_PER_RESEND);
    troubled.clear();
    overdue.values().removeIf(late -> !late.call().takesLateReply());
    List<Peer> bypassed = peers.tick();
    lastHeard = null;
    if (!bypassed.isEmpty()) {
      loseAll(bypassed, (_, _) -> true);
    }
    doubtSomeSuspects(nowNanos);
    HostFailureDetector.Pauses pauses =
        HostFailureDetector.Pauses.among(
            count(peer -> !peer.subscriptions.isEmpty()), count(peer -> peer.pulse.isDown()));
    List<Peer> down = new ArrayList<>();
    for (Peer peer : List.copyOf(peers.all())) {
      boolean wasDown = peer.pulse.isDown();
      if (peer.pulse.tick(nowNanos, peer.attempts > 0, !peer.subscriptions.isEmpty(), pauses)) {
        peer.send(Ping.getDefaultInstance());
      }
      if (peer.pulse.isDown() && !peer.way.pulse.isDown()) {
        down.add(peer);
        if (!wasDown) {
          suspectRegionOf(peer.host);
        }
      }
    }
    if (!down.isEmpty()) {
      giveUpOn(down);
    }
    chaseSlowAttempts(nowNanos);
    attempts.trim();
  }

  /** What a host holds a lease for can go nowhere else until its tenancy ends. The rest can. */
  private void giveUpOn(List<Peer> down) {
    Set<Peer> cutOff = down.stream().filter(peer -> isCutOff(peer.host)).collect(toSet());
    loseAll(
        down,
        (peer, route) -> {
          troubleAt(route.shard());
          return cutOff.contains(peer) || route.tenancy() == 0;
        });
    for (Peer peer : down) {
      boolean hasLeft = context.layout().node(peer.host).isEmpty();
      if (hasLeft && !peer.isInUse()) {
        peers.remove(peer);
        lastHeard = null;
      }
    }
  }

  /**
   * When two hosts of a region fall silent together, it may be lost. Its clients are then about to
   * come here, for shards that this lane has not been calling.
   */
  private void suspectRegionOf(String silent) {
    Layout layout = context.layout();
    String region = layout.regionOf(silent);
    Predicate<String> isThere = host -> layout.regionOf(host).equals(region);
    List<String> known = peers.hosts().stream().filter(isThere).toList();
    if (known.stream().filter(host -> isDown(host) && !isCutOff(host)).count() >= 2) {
      layout.groups(Group.Kind.SHARD).stream()
          .flatMap(shard -> shard.getHostsList().stream())
          .filter(isThere)
          .forEach(suspects::add);
    }
  }

  private void doubtSomeSuspects(long nowNanos) {
    for (int left = SUSPECTS_PER_TICK; left > 0 && !suspects.isEmpty(); ) {
      HostFailureDetector detector = peerOf(suspects.removeFirst()).pulse;
      if (!detector.isDown() && !detector.isOverdue(nowNanos)) {
        detector.doubt();
        left--;
      }
    }
  }

  private int count(Predicate<Peer> which) {
    return (int) peers.all().stream().filter(which).count();
  }

  private void chaseSlowAttempts(long nowNanos) {
    List<Long> timedOut = new ArrayList<>();
    for (PendingCall call : attempts.begunBy(nowNanos - SLOW_NANOS)) {
      HostFailureDetector pulse = call.peer.pulse;
      if (pulse.isDown()) {
        continue;
      }
      rosters.check(call.route.shard());
      if (pulse.isOverdue(nowNanos)) {
        troubleAt(call.route.shard());
      }
      if (nowNanos - attempts.sinceNanos(call.attemptId) > TIMEOUT_NANOS
          && !pulse.isBehind(nowNanos)
          && !call.mayBeQueued()) {
        timedOut.add(call.attemptId);
      }
    }
    Collections.sort(timedOut);
    timedOut = timedOut.subList(0, Math.min(timedOut.size(), budget / CALLS_PER_RESEND));
    budget -= timedOut.size() * CALLS_PER_RESEND;
    timedOut.forEach(id -> overdue.put(id, new Overdue(attempts.get(id), attempts.get(id).route)));
    timedOut.forEach(id -> lose(id, /* blameRoute= */ true));
  }

  /** Gives up on some of what is out with these hosts: the attempts first, and oldest first. */
  private void loseAll(Collection<Peer> among, BiPredicate<Peer, Hint> which) {
    Set<Peer> busy = among.stream().filter(peer -> peer.attempts > 0).collect(toSet());
    List<Subscription> subscriptions =
        among.stream().flatMap(peer -> peer.subscriptions.values().stream()).toList();
    long[] lostAttempts =
        (busy.isEmpty() ? List.<PendingCall>of() : attempts.begunBy(context.nanoTime()))
            .stream()
                .filter(call -> busy.contains(call.peer) && which.test(call.peer, call.route))
                .mapToLong(call -> call.attemptId)
                .sorted()
                .toArray();
    List<Subscription> lostSubscriptions =
        subscriptions.stream().filter(it -> which.test(it.peer, it.route())).toList();
    for (long id : lostAttempts) {
      lose(id, /* blameRoute= */ false);
    }
    lostSubscriptions.forEach(Subscription::lose);
  }

  /** Does nothing if the attempt has ended meanwhile. */
  private void lose(long id, boolean blameRoute) {
    PendingCall call = attempts.get(id);
    if (call != null) {
      forget(call);
      call.lost(blameRoute);
    }
  }

  /** The one to which new attempts for this host go. */
  Peer peerOf(String host) {
    return peers.of(host);
  }

  /** A host takes an operator's call only on a link with the edge that makes it. */
  Peer directPeerOf(String host) {
    return peers.on(peers.ways.direct, host);
  }
}
