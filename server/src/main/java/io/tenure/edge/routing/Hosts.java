package io.tenure.edge.routing;

import com.google.protobuf.Message;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Events;
import io.tenure.wire.Group;
import io.tenure.wire.Pace;
import io.tenure.wire.Ping;
import io.tenure.wire.PresenceView;
import io.tenure.wire.Reply;
import io.tenure.wire.Unsubscribe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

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

  public interface Listener {
    default void replied(Reply reply) {}

    default boolean takesLateReply() {
      return false;
    }

    /** The answer to an attempt that was {@linkplain #lost given up} for taking too long. */
    default void repliedLate(Hint route, Reply reply) {}

    default void events(Events events) {}

    default void view(PresenceView view) {}

    /** Whether a missing answer is to be taken for late rather than lost, as in an overload. */
    default boolean mayBeQueued() {
      return false;
    }

    /** Nothing more will be heard. If the route is to blame, its hint should go. */
    void lost(boolean blameRoute);
  }

  /** An attempt, or the subscription that one has started. */
  public static final class Sent {
    private final long id;
    private final Hint route;
    private final long sentNanos;
    private final Listener listener;
    private final SentTable among;

    // These three belong to that table.
    Sent nextInSlot;
    Sent older;
    Sent newer;

    Sent(long id, Hint route, long sentNanos, Listener listener, SentTable among) {
      this.id = id;
      this.route = route;
      this.sentNanos = sentNanos;
      this.listener = listener;
      this.among = among;
    }

    public long id() {
      return id;
    }

    public Hint route() {
      return route;
    }

    public void forget() {
      among.remove(this);
    }

    private void lose(boolean blameRoute) {
      if (among.remove(this)) {
        listener.lost(blameRoute);
      }
    }
  }

  private record Peer(
      Address address,
      HostFailureDetector pulse,
      HostClock clock,
      SentTable attempts,
      SentTable subscriptions) {
    Stream<Sent> all() {
      return Stream.concat(attempts.stream(), subscriptions.stream());
    }
  }

  private final Context context;
  private final Rosters rosters;
  private final Map<String, Peer> peers = new LinkedHashMap<>();
  private final Set<Integer> troubled = new HashSet<>();
  private final SequencedSet<String> suspects = new LinkedHashSet<>();

  /** Attempts that were given up as overdue, by their ids, while their calls may still be open. */
  private final Map<Long, Sent> overdue = new LinkedHashMap<>();

  private long nextId;
  private int budget = MAX_BUDGET;

  public Hosts(Context context, Rosters rosters) {
    this.context = context;
    this.rosters = rosters;
    this.nextId = context.firstId();
  }

  public boolean isDown(String host) {
    return peerOf(host).pulse().isDown();
  }

  boolean isGivenUp(String host) {
    return peerOf(host).pulse().isGivenUp(context.nanoTime());
  }

  boolean isFlapping(String host) {
    return peerOf(host).pulse().isFlapping(context.nanoTime());
  }

  boolean isStopping(String host) {
    return peerOf(host).pulse().isStopping();
  }

  /** A host that this node's map lacks has left, has joined unheard of, or was made up. */
  boolean isCutOff(String host) {
    if (context.layout().node(host).isEmpty()) {
      return true;
    }
    HostFailureDetector pulse = peerOf(host).pulse();
    return pulse.isDown() && pulse.downForNanos(context.nanoTime()) > CUT_OFF_NANOS;
  }

  /**
   * One of the shard's hosts seems down. Its neighbours may be too, and finding that out for each
   * in turn would take seconds, so all are pinged now. That also warms the links to the standbys.
   */
  void troubleAt(int shard) {
    if (troubled.add(shard)) {
      rosters.check(shard);
      context.layout().group(shard).getHostsList().forEach(host -> peerOf(host).pulse().doubt());
    }
  }

  /** The call must have the time at which it is sent. */
  public Sent send(Hint route, Call.Builder call, Listener listener) {
    budget = Math.min(MAX_BUDGET, budget + 1);
    Peer peer = peerOf(route.host());
    var sent = track(nextId++, route, call.getSentNanos(), listener, peer.attempts());
    peer.clock().stamp(call);
    context.outbox().send(peer.address(), call.setId(sent.id()).build());
    return sent;
  }

  public Sent subscribed(long id, Hint route, Listener listener) {
    return track(id, route, context.nanoTime(), listener, peerOf(route.host()).subscriptions());
  }

  private static Sent track(
      long id, Hint route, long nowNanos, Listener listener, SentTable among) {
    var sent = new Sent(id, route, nowNanos, listener, among);
    among.add(sent);
    return sent;
  }

  public void pace(Sent subscription, int eventsPerSecond) {
    Pace pace =
        Pace.newBuilder()
            .setSubscription(subscription.id())
            .setEventsPerSecond(eventsPerSecond)
            .build();
    context.outbox().send(Address.host(subscription.route().host()), pace);
  }

  public void unsubscribe(String host, long id) {
    context.outbox().send(Address.host(host), Unsubscribe.newBuilder().setSubscription(id).build());
  }

  public void receive(String host, Message message) {
    Peer peer = peerOf(host);
    long nowNanos = context.nanoTime();
    peer.pulse().heard(nowNanos);
    switch (message) {
      case Reply reply -> replied(peer, reply, nowNanos);
      case Events events -> {
        Sent subscription = peer.subscriptions().get(events.getSubscription());
        if (subscription != null) {
          subscription.listener.events(events);
        } else {
          unsubscribe(host, events.getSubscription());
        }
      }
      case PresenceView view -> {
        Sent subscription = peer.subscriptions().get(view.getSubscription());
        if (subscription != null) {
          subscription.listener.view(view);
        }
      }
      case Unsubscribe end -> ended(peer, end.getSubscription());
      default -> {}
    }
  }

  private static void ended(Peer peer, long id) {
    Sent subscription = peer.subscriptions().get(id);
    // It may have ended before the reply that starts it got through the output gate.
    Sent sent = subscription != null ? subscription : peer.attempts().get(id);
    if (sent != null) {
      sent.lose(false);
    }
  }

  private void replied(Peer peer, Reply reply, long nowNanos) {
    peer.pulse().saidStopping(reply.getHostIsStopping());
    Sent sent = peer.attempts().get(reply.getId());
    if (sent != null) {
      sent.forget();
      if (nowNanos - sent.sentNanos > TIMEOUT_NANOS / 2) {
        peer.pulse().answeredLate(nowNanos);
      }
      peer.clock().learnFrom(reply);
      sent.listener.replied(reply);
    } else if (reply.getSubscribed()) {
      // A subscription that we had given up on has started after all.
      unsubscribe(peer.address().node(), reply.getId());
    } else if (overdue.containsKey(reply.getId())) {
      repliedLate(peer.address().node(), reply);
    }
  }

  private void repliedLate(String host, Reply reply) {
    Sent sent = overdue.remove(reply.getId());
    if (sent.route().host().equals(host) && sent.listener.takesLateReply()) {
      sent.listener.repliedLate(sent.route(), reply);
    }
  }

  public void linkLost(String host) {
    Peer peer = peers.get(host);
    if (peer != null) {
      peer.pulse().markDown(context.nanoTime());
      lose(peer.all(), _ -> true);
    }
  }

  /** Gives up on everything that was sent under a tenancy that has since ended. */
  public void rosterChanged() {
    lose(peers.values().stream().flatMap(Peer::all), sent -> rosters.hasEnded(sent.route()));
  }

  public void tick() {
    long nowNanos = context.nanoTime();
    budget = Math.min(MAX_BUDGET, budget + CALLS_PER_RESEND);
    troubled.clear();
    overdue.values().removeIf(sent -> !sent.listener.takesLateReply());
    doubtSomeSuspects(nowNanos);
    HostFailureDetector.Pauses pauses =
        HostFailureDetector.Pauses.among(
            count(peer -> !peer.subscriptions().isEmpty()), count(peer -> peer.pulse().isDown()));
    for (var entry : List.copyOf(peers.entrySet())) {
      Peer peer = entry.getValue();
      boolean wasDown = peer.pulse().isDown();
      if (peer.pulse()
          .tick(nowNanos, !peer.attempts().isEmpty(), !peer.subscriptions().isEmpty(), pauses)) {
        context.outbox().send(Address.host(entry.getKey()), Ping.getDefaultInstance());
      }
      if (peer.pulse().isDown() && !wasDown) {
        suspectRegionOf(entry.getKey());
      }
      if (peer.pulse().isDown()) {
        // What it holds a lease for can go nowhere else until its tenancy ends. The rest can.
        peer.all().forEach(sent -> troubleAt(sent.route().shard()));
        boolean isCutOff = isCutOff(entry.getKey());
        lose(peer.all(), sent -> isCutOff || sent.route().tenancy() == 0);
        if (context.layout().node(entry.getKey()).isEmpty()) {
          // It has left the cluster.
          peers.remove(entry.getKey());
        }
      } else {
        chaseSlowAttempts(peer, nowNanos);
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
    List<String> known = peers.keySet().stream().filter(isThere).toList();
    if (known.stream().filter(host -> isDown(host) && !isCutOff(host)).count() >= 2) {
      layout.groups(Group.Kind.SHARD).stream()
          .flatMap(shard -> shard.getHostsList().stream())
          .filter(isThere)
          .forEach(suspects::add);
    }
  }

  private void doubtSomeSuspects(long nowNanos) {
    for (int left = SUSPECTS_PER_TICK; left > 0 && !suspects.isEmpty(); ) {
      HostFailureDetector detector = peerOf(suspects.removeFirst()).pulse();
      if (!detector.isDown() && !detector.isOverdue(nowNanos)) {
        detector.doubt();
        left--;
      }
    }
  }

  private int count(Predicate<Peer> which) {
    return (int) peers.values().stream().filter(which).count();
  }

  private void chaseSlowAttempts(Peer peer, long nowNanos) {
    List<Sent> timedOut = new ArrayList<>();
    for (Sent sent = peer.attempts().oldest(); sent != null; sent = sent.newer) {
      long ageNanos = nowNanos - sent.sentNanos;
      if (ageNanos < SLOW_NANOS) {
        break;
      }
      rosters.check(sent.route().shard());
      if (peer.pulse().isOverdue(nowNanos)) {
        troubleAt(sent.route().shard());
      }
      if (ageNanos > TIMEOUT_NANOS
          && !peer.pulse().isBehind(nowNanos)
          && !sent.listener.mayBeQueued()
          && budget >= CALLS_PER_RESEND) {
        budget -= CALLS_PER_RESEND;
        timedOut.add(sent);
      }
    }
    timedOut.forEach(sent -> overdue.put(sent.id(), sent));
    timedOut.forEach(sent -> sent.lose(true));
  }

  private static void lose(Stream<Sent> candidates, Predicate<Sent> which) {
    candidates.filter(which).toList().forEach(sent -> sent.lose(false));
  }

  private Peer peerOf(String host) {
    Peer peer = peers.get(host);
    if (peer == null) {
      peer =
          new Peer(
              Address.host(host),
              new HostFailureDetector(() -> context.layout().timeouts(), context.nanoTime()),
              new HostClock(context.loop()),
              new SentTable(),
              new SentTable());
      peers.put(host, peer);
    }
    return peer;
  }
}
