package io.tenure.edge.rooms;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.cluster.GroupClient;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.edge.Subscriber;
import io.tenure.edge.routing.Hint;
import io.tenure.edge.routing.RoutedCall;
import io.tenure.edge.routing.Router;
import io.tenure.edge.routing.Subscription;
import io.tenure.wire.Call;
import io.tenure.wire.Events;
import io.tenure.wire.PresenceView;
import io.tenure.wire.Reply;
import io.tenure.wire.SavedCloses;
import io.tenure.wire.SocketIds;
import io.tenure.wire.Status;
import io.tenure.wire.Subscribe;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;

/**
 * A lane's sockets on one object, behind a single subscription to its owner. On any trouble it
 * subscribes afresh, and the sockets notice only the wait, unless they are {@link
 * UnreachableOwnerDetector stranded}, or may have missed a message for one of them in particular.
 *
 * <p>Subscribing creates the object, which sockets that may only read must not do. If it has no
 * others and the name is not in use, the room is <em>vacant</em>: it has no subscription and no
 * events, and its calls are {@link VacantRoomReads}, until they or the {@link UnusedNameWatch} find
 * the name.
 */
public final class Room implements Subscription.Listener {
  private static final long RESUBSCRIBE_NANOS = Duration.ofMillis(250).toNanos();

  final String object;

  /** The same in UTF-8. */
  final byte[] name;

  final EventFeed feed;
  final EdgePresence edgePresence;
  final SocketCalls calls;
  final CrowdThrottle throttle;

  private final Router router;
  private final RoomPace pace;
  private final UnreachableOwnerDetector stranding = new UnreachableOwnerDetector();
  private final UnusedNameWatch unusedNames;
  private final Runnable onClose;
  private final Set<RoomMember> joining = new LinkedHashSet<>();
  private final Membership membership = new Membership(this::seat, this::hurry, this::rawStream);
  private final Entrance entrance;

  /** Null until a raw socket has come. */
  private RawStream raw;

  private Subscription subscription;
  private long lastSubscriptionId;

  /** How many of the object's closes of sockets this room has seen, without a gap. */
  private long knownCloses;

  /** The number of the present subscription's last messages for particular sockets. */
  private long lastMessageNumber;

  private boolean hasSentToSockets;

  /** A join is on its way to the owner, or the room is pausing after one that failed. */
  private boolean asking;

  private boolean closed;

  /**
   * The name is in use, or a member has made a call that may write. This never changes back, so a
   * socket that is still joining does not count: it may yet be refused, or leave.
   */
  private boolean needsOwner;

  private boolean wasFoundUnused;

  /** The region that a member asked for who was the first to write in a vacant room, or null. */
  private String firstWritersHome;

  /** The feed's count of deliveries, as far as the pace has been told of them. */
  private long pacedDeliveries;

  private boolean isPaceDue;

  public Room(
      String object,
      Router router,
      GroupClient groupClient,
      FanOutQueue fanOut,
      UnusedNameWatch unusedNames,
      Runnable onClose) {
    this.object = object;
    this.name = object.getBytes(UTF_8);
    this.router = router;
    this.pace = new RoomPace(router.context.nanoTime());
    this.unusedNames = unusedNames;
    this.onClose = onClose;
    this.feed = new EventFeed(object, groupClient, router, fanOut);
    this.edgePresence = new EdgePresence(router.context);
    this.throttle =
        new CrowdThrottle(router.context.loop(), feed.seats(), router.calls.admission::lateness);
    this.calls = new SocketCalls(this, router);
    this.entrance = new Entrance(router.context.loop(), membership, this::someHaveEntered);
  }

  public RoomMember join(Subscriber subscriber, String home, OptionalLong after) {
    var seat = new RoomMember(this, newId(), subscriber, home, after);
    joining.add(seat);
    // Not within this call, so that the caller has its seat before it hears anything.
    router.context.loop().execute(this::proceed);
    return seat;
  }

  private long newId() {
    return SocketIds.create(router.context.address(), router.context.random().nextLong());
  }

  private RawStream rawStream() {
    if (raw == null || raw.hasEnded()) {
      raw = new RawStream(this, router.context.loop(), newId());
      resumeRawSockets();
    }
    return raw;
  }

  void resumeRawSockets() {
    if (raw != null && !raw.hasEnded() && calls.isSubscribed()) {
      raw.resume();
    }
  }

  void leave(RoomMember seat) {
    if (seat.raw instanceof RawStream.Seat socket) {
      socket.left();
    }
    joining.remove(seat);
    entrance.remove(seat);
    membership.remove(seat);
    feed.remove(seat);
    throttle.remove(seat);
    edgePresence.remove(seat);
    proceed();
  }

  /** Takes the next step toward a room that is subscribed with everybody seated, or else gone. */
  void proceed() {
    if (asking || closed || calls.awaitsAnswers()) {
      return;
    }
    if (joining.isEmpty() && feed.isEmpty() && entrance.isEmpty() && calls.isEmpty()) {
      closed = true;
      if (raw != null) {
        raw.abandon();
      }
      unusedNames.remove(this);
      edgePresence.report();
      unsubscribe();
      onClose.run();
    } else if (!joining.isEmpty() || (subscription == null && !isVacant())) {
      askOwner();
    }
  }

  boolean isVacant() {
    return wasFoundUnused && !needsOwner;
  }

  void needOwner() {
    needsOwner = true;
    proceed();
  }

  /** A member of a vacant room has been given a token that may write, and makes a call. */
  void createFor(RoomMember writer) {
    firstWritersHome = writer.home;
    needOwner();
  }

  /** The region for the object, in case it is new. Whoever may write comes before a reader. */
  private String homeFor(List<RoomMember> joiners) {
    if (firstWritersHome != null) {
      return firstWritersHome;
    }
    return joiners.stream()
        .filter(RoomMember::mayWrite)
        .findFirst()
        .or(() -> joiners.stream().findFirst())
        .map(seat -> seat.home)
        .orElse("");
  }

  /** Joiners share one round trip, begun after they came, so none is told an old event number. */
  private void askOwner() {
    asking = true;
    List<RoomMember> joiners = List.copyOf(joining);
    joiners.forEach(joiner -> joiner.subscriber.countReferences(1));
    String home = homeFor(joiners);
    boolean mayCreate = needsOwner || joiners.stream().anyMatch(RoomMember::mayWrite);
    Invocation join =
        mayCreate ? Invocation.join(object, home) : Invocation.joinAsReader(object, home);
    new Join(join, joiners, subscription != null ? null : nextSubscription()).start();
  }

  private final class Join extends RoutedCall {
    private final List<RoomMember> joiners;

    /** Null unless the call is to start a subscription where it arrives. */
    private final Subscribe subscribe;

    Join(Invocation join, List<RoomMember> joiners, Subscribe subscribe) {
      super(Room.this.router, join);
      this.joiners = joiners;
      this.subscribe = subscribe;
    }

    @Override
    protected boolean prepare(Call.Builder attempt) {
      if (subscribe != null) {
        attempt.setSubscribe(subscribe);
      }
      return true;
    }

    @Override
    protected boolean areAttemptsAlike() {
      return subscribe == null;
    }

    @Override
    protected Subscription companion() {
      return subscription;
    }

    @Override
    protected void holderIsCutOff(Hint holder) {
      if (stranding.isProvenBy(holder, router.context.nanoTime())) {
        strand();
      }
    }

    @Override
    protected void arrived(Result result, Reply reply) {
      String home = invocation.home();
      joiners.forEach(joiner -> joiner.subscriber.countReferences(-1));
      if (result.code() == Code.BAD_REQUEST && home.equals(firstWritersHome)) {
        firstWritersHome = null;
      }
      // A region that does not exist is the mistake only of those who asked for it.
      List<RoomMember> waiting =
          joiners.stream()
              .filter(seat -> result.code() != Code.BAD_REQUEST || seat.home.equals(home))
              .filter(joining::remove)
              .toList();
      if (result.code() == Code.OK && reply.getStatus() == Status.NEEDS_HOME) {
        foundUnused(waiting);
      } else if (result.code() == Code.OK) {
        ownerAnswered(
            waiting,
            reply,
            new Hint(shard(), result.owner(), reply.getTenancy(), reply.getEpoch()));
      } else {
        waiting.forEach(seat -> seat.subscriber.refused(result));
        pause();
      }
    }
  }

  private Subscribe nextSubscription() {
    Subscribe.Builder subscribe = Subscribe.newBuilder().setReplaces(lastSubscriptionId);
    return (mayHaveMembers() ? subscribe.setKnownCloses(knownCloses) : subscribe).build();
  }

  private boolean mayHaveMembers() {
    return lastSubscriptionId != 0 || wasFoundUnused;
  }

  /** Tells the sockets that they had better resume at another edge. */
  public void strand() {
    feed.seats().forEach(seat -> seat.subscriber.stranded());
  }

  private void foundUnused(List<RoomMember> joiners) {
    wasFoundUnused = true;
    unusedNames.add(this);
    entrance.add(joiners, /* objectDecides= */ false);
    asking = false;
    proceed();
  }

  private void ownerAnswered(List<RoomMember> joiners, Reply reply, Hint route) {
    needsOwner = true;
    unusedNames.remove(this);
    stranding.ownerReached();
    if (!reply.getSubscribed()
        && (subscription == null || subscription.route().epoch() != route.epoch())) {
      // Only a new subscription tells which sockets must not get this owner's events.
      joining.addAll(joiners);
      asking = false;
      lost(false);
      return;
    }
    if (reply.getSubscribed()) {
      if (!takeCloses(reply.getCloses())) {
        membership.dismissAll();
      }
      if (reply.getHasSentToSockets()) {
        membership.mayHaveMissedMessages();
      }
      hasSentToSockets = reply.getHasSentToSockets();
      lastMessageNumber = 0;
      knownCloses = reply.getCloses().getLast();
      subscription = router.hosts.subscribed(reply.getId(), route, this);
      lastSubscriptionId = reply.getId();
      edgePresence.subscribed(subscription, reply.getWantsIds(), feed.seats());
      calls.subscribed(subscription, reply.getReadOnlyMethodsList());
    }
    feed.reached(route.shard(), reply);
    entrance.add(joiners, reply.getAdmitsSockets());
    feed.catchUp();
    asking = false;
    if (reply.getSubscribed() && router.rosters.hasEnded(route)) {
      lost(false);
    } else {
      proceed();
    }
  }

  /** Returns false if some before these were missed. */
  private boolean takeCloses(SavedCloses closes) {
    closes.getOfLaneList().forEach(membership::deliver);
    return closes.getAfter() <= knownCloses;
  }

  private void seat(RoomMember member) {
    feed.add(member);
    edgePresence.add(member);
    if (!entrance.isInSlice()) {
      // Those who enter together are caught up together, once all are seated.
      feed.catchUp();
    }
  }

  private void someHaveEntered() {
    feed.catchUp();
    proceed();
  }

  private void hurry(RoomMember member) {
    feed.hurry(member);
  }

  private void pause() {
    long pauseNanos = router.context.random().nextLong(RESUBSCRIBE_NANOS);
    router
        .context
        .loop()
        .after(
            pauseNanos,
            () -> {
              asking = false;
              proceed();
            });
  }

  @Override
  public void events(Events events) {
    if (events.hasCloses()) {
      if (takeCloses(events.getCloses())) {
        knownCloses = events.getCloses().getLast();
      } else {
        lost(false);
      }
      return;
    }
    if (events.getMessageNumber() != 0) {
      if (events.getMessageNumber() - 1 != lastMessageNumber) {
        membership.mayHaveMissedMessages();
      }
      lastMessageNumber = events.getMessageNumber();
    }
    if (events.getDirectCount() > 0 && events.getDirectList().getFirst().getIsRaw()) {
      if (raw != null) {
        events.getDirectList().forEach(raw::take);
      }
      return;
    }
    if (events.getDirectCount() > 0) {
      events.getDirectList().forEach(membership::deliver);
      return;
    }
    feed.publish(events);
    adjustPace();
  }

  /** A pace lapses unless it is repeated, so it must not depend on events, which it holds back. */
  private void adjustPace() {
    int seats = Math.max(1, feed.size());
    double events = (double) (feed.deliveries() - pacedDeliveries) / seats;
    pacedDeliveries = feed.deliveries();
    long nowNanos = router.context.nanoTime();
    pace.waited(feed.delayNanos());
    OptionalInt rate = pace.delivered(events, seats, router.calls.admission.lateness(), nowNanos);
    if (rate.isPresent() && subscription != null) {
      router.hosts.pace(subscription, rate.getAsInt());
    }
    if (!isPaceDue && !closed && (pace.isLimited() || feed.delayNanos() > 0)) {
      isPaceDue = true;
      router.context.loop().after(pace.nanosUntilNextWindow(nowNanos), this::paceIsDue);
    }
  }

  private void paceIsDue() {
    isPaceDue = false;
    adjustPace();
  }

  @Override
  public void view(PresenceView view) {
    edgePresence.show(view);
  }

  @Override
  public void lost(boolean blameRoute) {
    if (blameRoute && subscription != null) {
      router.hints.evict(router.hints.keyOf(object), subscription.route());
    }
    unsubscribe();
    calls.settleAttempts();
    proceed();
  }

  @Override
  public boolean mayMove(boolean isWayLate) {
    return !asking
        && (isWayLate || calls.isEmpty())
        && !hasSentToSockets
        && lastMessageNumber == 0
        && (raw == null || raw.hasEnded());
  }

  void unsubscribe() {
    if (subscription != null) {
      subscription.end();
      subscription = null;
      edgePresence.unsubscribed();
      calls.unsubscribed();
    }
  }
}
