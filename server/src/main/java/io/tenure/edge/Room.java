package io.tenure.edge;

import io.tenure.cluster.Asker;
import io.tenure.wire.Events;
import io.tenure.wire.Order;
import io.tenure.wire.PresenceView;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import io.tenure.wire.Subscribe;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A lane's sockets on one object, behind a single subscription to its owner.
 *
 * <p>Their calls are numbered within that subscription. On any trouble the room subscribes afresh,
 * which voids whatever is still on its way, and resends the unanswered calls in order under their
 * keys. The sockets notice nothing but the wait.
 */
final class Room implements Hosts.Listener {
  private static final long RESUBSCRIBE_NANOS = Duration.ofMillis(250).toNanos();

  final String object;
  final Feed feed;
  final Attendance attendance;

  private final Router router;
  private final RoomPace pace;
  private final Runnable onClose;
  private final Set<Seat> joining = new LinkedHashSet<>();
  private final Set<SocketCall> unanswered = new LinkedHashSet<>();
  private final SharedReads<SocketCall> reads;
  private Hosts.Sent subscription;
  private long lastSubscriptionId;
  private long shedSubscriptionId;
  private long lastOrder;
  private long callCount;
  private List<String> readOnlyMethods = List.of();

  /** A join is on its way to the owner, or the room is pausing after one that failed. */
  private boolean asking;

  private boolean closed;

  Room(String object, Router router, Asker asker, Runnable onClose) {
    this.object = object;
    this.router = router;
    this.pace = new RoomPace(router.context.nanoTime());
    this.onClose = onClose;
    this.feed = new Feed(object, asker, router.recentEvents);
    this.attendance = new Attendance(router.context);
    this.reads =
        new SharedReads<>(
            router.context,
            router.sharedSocketReads,
            (_, readers, ended) -> readers.getFirst().sendFor(readers, ended));
  }

  Seat join(Subscriber subscriber, String home, OptionalLong after) {
    var seat = new Seat(this, router.context.random().nextLong(), subscriber, home, after);
    joining.add(seat);
    // Not within this call, so that the caller has its seat before it hears anything.
    router.context.loop().execute(this::proceed);
    return seat;
  }

  void leave(Seat seat) {
    joining.remove(seat);
    feed.remove(seat);
    attendance.remove(seat);
    proceed();
  }

  /** Takes the next step toward a room that is subscribed with everybody seated, or else gone. */
  private void proceed() {
    if (asking || closed) {
      return;
    }
    if (joining.isEmpty() && feed.isEmpty() && unanswered.isEmpty()) {
      closed = true;
      attendance.report();
      unsubscribe();
      onClose.run();
    } else if (subscription == null || !joining.isEmpty()) {
      askOwner();
    }
  }

  /** Joiners share one round trip, begun after they came, so none is told an old event number. */
  private void askOwner() {
    asking = true;
    List<Seat> joiners = List.copyOf(joining);
    Subscribe subscribe =
        subscription != null
            ? null
            : Subscribe.newBuilder().setReplaces(lastSubscriptionId).build();
    new Journey(
            router,
            Invocation.join(object, joiners.isEmpty() ? "" : joiners.getFirst().home),
            subscribe,
            (result, reply, shard) -> {
              List<Seat> waiting = joiners.stream().filter(joining::remove).toList();
              if (result.code() == Code.OK) {
                ownerAnswered(
                    waiting,
                    reply,
                    new Hint(shard, result.owner(), reply.getTenancy(), reply.getEpoch()));
              } else {
                waiting.forEach(seat -> seat.subscriber.refused(result));
                pause();
              }
            })
        .start();
  }

  private void ownerAnswered(List<Seat> joiners, Reply reply, Hint route) {
    if (reply.getSubscribed()) {
      subscription = router.hosts.subscribed(reply.getId(), route, this);
      lastSubscriptionId = reply.getId();
      lastOrder = 0;
      readOnlyMethods = reply.getReadOnlyMethodsList();
      attendance.subscribed(subscription, reply.getWantsIds(), feed.seats());
      List.copyOf(unanswered).forEach(SocketCall::resend);
    }
    feed.reached(route.shard(), reply.getLastEvent());
    joiners.forEach(feed::add);
    joiners.forEach(attendance::add);
    feed.catchUp();
    asking = false;
    if (reply.getSubscribed() && router.rosters.hasEnded(route)) {
      lost(false);
    } else {
      proceed();
    }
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
    feed.publish(events);
    pace.delivered(
            events.getDataCount(),
            feed.size(),
            router.calls.door.pressure(),
            router.context.nanoTime())
        .ifPresent(rate -> router.hosts.pace(subscription, rate));
  }

  @Override
  public void view(PresenceView view) {
    attendance.show(view);
  }

  @Override
  public void lost(boolean blameRoute) {
    if (blameRoute && subscription != null) {
      router.hints.evict(object, subscription.route());
    }
    unsubscribe();
    reads.clear();
    unanswered.forEach(Pending::giveUpAttempt);
    proceed();
  }

  private void unsubscribe() {
    if (subscription != null) {
      subscription.forget();
      router.hosts.unsubscribe(subscription.route().host(), subscription.id());
      subscription = null;
      attendance.unsubscribed();
    }
  }

  void call(Seat seat, Invocation invocation, Consumer<Result> then) {
    if (!router.calls.letsIn(seat.client, object, then)) {
      return;
    }
    var call = new SocketCall(seat, invocation, then);
    if (router.calls.admit(call)) {
      unanswered.add(call);
      if (subscription != null) {
        call.sendOrShare();
      }
    }
  }

  private final class SocketCall extends Pending implements Hosts.Listener {
    private final Seat seat;
    private final Consumer<Result> then;
    private final long serial = ++callCount;

    /** The calls that the present attempt answers. */
    private List<SocketCall> sharers = List.of(this);

    private Runnable onAnswer = () -> {};

    SocketCall(Seat seat, Invocation invocation, Consumer<Result> then) {
      super(invocation, router.calls);
      this.seat = seat;
      this.then = then;
    }

    /** An unkeyed read leaves no record, so running it again might show it a later write. */
    void resend() {
      giveUpAttempt();
      sharers = List.of(this);
      if (isPlainRead() && seat.lastWriteSent > serial) {
        fail(Code.UNAVAILABLE, "the owner changed, and a later call may already have been applied");
      } else {
        send();
      }
    }

    void sendOrShare() {
      if (seat.gatheringRead != null) {
        // This call must not overtake it.
        reads.hurry(seat.gatheringRead);
      }
      if (isPlainRead()) {
        seat.gatheringRead = invocation;
        reads.add(invocation, this);
      } else {
        send();
      }
    }

    void sendFor(List<SocketCall> readers, Runnable ended) {
      readers.forEach(reader -> reader.seat.gatheringRead = null);
      sharers = readers;
      onAnswer = ended;
      send();
    }

    private void send() {
      if (!isPlainRead()) {
        seat.lastWriteSent = Math.max(seat.lastWriteSent, serial);
      }
      Order.Builder order =
          Order.newBuilder().setSubscription(subscription.id()).setNumber(++lastOrder);
      Hint route = subscription.route();
      sent = router.hosts.send(route, toCall(route.shard()).setOrder(order), this);
    }

    private boolean isPlainRead() {
      return invocation.key().isEmpty() && readOnlyMethods.contains(invocation.method());
    }

    @Override
    public void replied(Reply reply) {
      Code code = Code.of(reply.getStatus());
      String host = sent.route().host();
      if (code == Code.OVERLOADED && subscription != null) {
        // The host has ended the subscription, so that no later call overtakes this one. The calls
        // that are out will each still be answered.
        shedSubscriptionId = subscription.id();
        unsubscribe();
        reads.clear();
      } else if (reply.getStatus() == Status.NOT_HERE && lastSubscriptionId == shedSubscriptionId) {
        // It was on its way at the time. Sending it again would only add to the flood.
        code = Code.OVERLOADED;
        reply =
            reply.toBuilder().setStatus(Status.OVERLOADED).setValue(Result.SHED.value()).build();
      } else if (code == null) {
        lost(false);
        return;
      }
      sent = null;
      for (SocketCall call : sharers) {
        if (!call.isFinished()) {
          call.finish(code, reply, host);
        }
      }
    }

    @Override
    public void lost(boolean blameRoute) {
      Room.this.lost(blameRoute);
    }

    @Override
    void answered(Result result, Reply reply) {
      unanswered.remove(this);
      onAnswer.run();
      then.accept(result);
      proceed();
    }
  }
}
