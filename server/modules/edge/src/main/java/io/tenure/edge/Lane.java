package io.tenure.edge;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.cluster.Context;
import io.tenure.cluster.GroupClient;
import io.tenure.cluster.Homes;
import io.tenure.cluster.Layout;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.admission.WaitingCall;
import io.tenure.edge.rooms.FanOutQueue;
import io.tenure.edge.rooms.IsolationDetector;
import io.tenure.edge.rooms.Room;
import io.tenure.edge.rooms.RoomMember;
import io.tenure.edge.rooms.UnusedNameWatch;
import io.tenure.edge.routing.CallSpans;
import io.tenure.edge.routing.ClientCall;
import io.tenure.edge.routing.Hint;
import io.tenure.edge.routing.Hints;
import io.tenure.edge.routing.Hosts;
import io.tenure.edge.routing.OpenCalls;
import io.tenure.edge.routing.Rosters;
import io.tenure.edge.routing.Router;
import io.tenure.gateway.Items;
import io.tenure.loop.Ticker;
import io.tenure.telemetry.Tracing;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Carried;
import io.tenure.wire.Echo;
import io.tenure.wire.Generations;
import io.tenure.wire.Invitation;
import io.tenure.wire.Jurisdictions;
import io.tenure.wire.Leader;
import io.tenure.wire.Receiver;
import io.tenure.wire.Reply;
import io.tenure.wire.Roster;
import io.tenure.wire.Suspended;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The edge role on one thread. Call it only from its loop. */
public final class Lane implements Receiver {
  /** Counts the calls that an edge has refused for want of room. */
  public static final String SHED_METER = "tenure.edge.shed";

  private static final Duration TICK = Duration.ofMillis(50);

  private final Context context;
  private final Ticker ticker;
  private final GroupClient groupClient;
  private final Rosters rosters;
  private final Hosts hosts;
  private final OpenCalls calls;
  private final Homes homes;
  private final HomeFollower follower;
  private final Router router;
  private final Inspector inspector;
  private final FanOutQueue fanOut;
  private final IsolationDetector isolation;
  private final UnusedNameWatch unusedNames;
  private final Map<String, Room> rooms = new HashMap<>();

  public Lane(Context context, Hints hints, Budgets budgets) {
    this.context = context;
    groupClient = new GroupClient(context);
    rosters = new Rosters(context, groupClient, this::rosterChanged);
    hosts = new Hosts(context, rosters);
    calls =
        new OpenCalls(
            context,
            object -> ifOwnerSeemsAlive(hints.of(hints.keyOf(object))),
            groupClient.leaders(),
            budgets);
    homes = new Homes(context, groupClient, "edge");
    this.follower = new HomeFollower(context, groupClient, homes);
    router = new Router(context, calls, hints, homes, hosts, rosters, budgets);
    inspector = new Inspector(context, groupClient, homes);
    fanOut = new FanOutQueue(context.loop(), calls::taken);
    unusedNames = new UnusedNameWatch(context, homes);
    isolation = new IsolationDetector(context, groupClient);
    ticker = new Ticker(context.loop(), TICK, this::tick);
  }

  /** Answers exactly once, after any wait for admission and the time that a failover may take. */
  public void call(Client client, Invocation invocation, Answerable to, long tag) {
    ticker.noteWork();
    admit(client, invocation, CallSpans.endingAfter(invocation, to), tag);
  }

  public void call(Client client, Invocation invocation, Consumer<Result> answer) {
    call(client, invocation, Answerable.of(answer), 0);
  }

  private void admit(Client client, Invocation invocation, Answerable to, long tag) {
    Answerable admitted = calls.letIn(client, invocation, to);
    if (admitted != null) {
      new ClientCall(router, invocation, admitted, tag).startOrShare();
      return;
    }
    Runnable proceed =
        () -> {
          if (to.isGone()) {
            to.answer(tag, Result.SHED);
          } else {
            admit(client, invocation, to, tag);
          }
        };
    calls.admission.addWaiting(
        calls.admission.beginWait(
            client, invocation.object(), invocation.method(), invocation.key(), () -> {}),
        WaitingCall.of(invocation.arguments().size(), proceed, result -> to.answer(tag, result)));
  }

  private Hint ifOwnerSeemsAlive(Hint hint) {
    boolean isAlive =
        hint != null && hint.namesHost() && !rosters.hasEnded(hint) && !hosts.isDown(hint.host());
    return isAlive ? hint : null;
  }

  /** For an edge that is about to end: every call gets a retryable error instead of no answer. */
  public void giveUpCalls() {
    calls.giveUp();
  }

  /** For a call that is about to be made. */
  Router router() {
    ticker.noteWork();
    return router;
  }

  /**
   * Subscribes to an object's events, creating the object if it is new.
   *
   * @param after the last event that the subscriber has; if empty, it wants only new ones
   */
  public RoomMember join(String object, String home, OptionalLong after, Subscriber subscriber) {
    ticker.noteWork();
    return rooms
        .computeIfAbsent(
            object,
            _ ->
                new Room(
                    object, router, groupClient, fanOut, unusedNames, () -> rooms.remove(object)))
        .join(subscriber, home, after);
  }

  /** Which history this cluster's event numbers belong to. It is 0 unless it was restored. */
  public long generation() {
    return context.layout().map().getGeneration();
  }

  public boolean canServe() {
    return context.layout().canServe();
  }

  public boolean hasRegion(String region) {
    return context.layout().isRegionOrSite(region);
  }

  /** The generation is not told until the cluster serves, since a restore changes it until then. */
  public Result describeGeneration() {
    if (!context.layout().canServe() || Generations.awaitsRestore(context.layout().map())) {
      return Result.refusal(Code.UNAVAILABLE, "the cluster does not serve yet");
    }
    ByteString json = ByteString.copyFromUtf8("{\"generation\":" + generation() + "}");
    return new Result(Code.OK, json, "", 0, /* mayHaveApplied= */ false);
  }

  /** Whether a socket that resumes, and names this generation or none, has to reload. */
  public boolean isAnotherHistory(OptionalLong generation) {
    return Generations.isAnotherHistory(context.layout().map(), generation);
  }

  /** How long a request may be left unread, for the sake of reading several at once. */
  public long patienceNanos() {
    return calls.patience.nanos();
  }

  /** Makes up a name whose object will live in this region, or in the edge's own if it is empty. */
  public Result generateName(String home, RandomGenerator random) {
    return generateName(Jurisdictions.NONE, home, random);
  }

  /** The same in a jurisdiction, and in the nearest of its regions. */
  public Result generateName(String jurisdiction, String home, RandomGenerator random) {
    Layout layout = context.layout();
    if (!layout.canServe()) {
      return Result.refusal(Code.UNAVAILABLE, "the cluster has no shards or no hosts yet");
    } else if (!home.isEmpty() && !layout.isRegionOrSite(home)) {
      return Result.refusal(Code.BAD_REQUEST, "Tenure-Home must be one of " + layout.regions());
    } else if (!jurisdiction.isEmpty() && !layout.jurisdictions().isInForce(jurisdiction)) {
      return Result.refusal(Code.BAD_REQUEST, "there is no such jurisdiction");
    }
    String region = home.isEmpty() ? context.self().getRegion() : home;
    String name = layout.generateName(jurisdiction, region, home.isEmpty(), random);
    // A prefix has no control character.
    String escaped = name.replace("\\", "\\\\").replace("\"", "\\\"");
    return new Result(
        Code.OK, ByteString.copyFromUtf8("{\"name\":\"" + escaped + "\"}"), "", 0, false);
  }

  /** Answers once the object lives in that region, or after a minute. */
  public void move(String object, String home, Consumer<Result> then) {
    new ObjectMover(context, groupClient, object, home, then).start(homes);
  }

  /** Erases the second copy of an object that this shard keeps. */
  public void discardSecondCopy(String object, int shard, Consumer<Result> then) {
    ticker.noteWork();
    new CopyDiscarder(context, groupClient, object, shard, then).start();
  }

  /** Lets the object's home follow its callers from now on. */
  public void letFollow(String object, Consumer<Result> then) {
    ticker.noteWork();
    follower.letFollow(object, then);
  }

  public ObjectLister lister() {
    ticker.noteWork();
    return new ObjectLister(context, groupClient);
  }

  public Tracing tracing() {
    return context.tracing();
  }

  public Inspector inspector() {
    ticker.noteWork();
    return inspector;
  }

  @Override
  public void receive(Address from, Message message) {
    receiveAll(from, List.of(message));
  }

  @Override
  public void receiveAll(Address from, List<Message> messages) {
    if (from.isGateway()) {
      messages.forEach(message -> takeFromGateway(from.node(), message));
      return;
    }
    isolation.heardFrom(from.node());
    hosts.expect(messages);
    for (int i = 0; i < messages.size(); i++) {
      if (messages.get(i) instanceof Reply reply) {
        hosts.replied(from, reply);
      } else {
        take(from, messages.get(i));
      }
    }
  }

  private void takeFromGateway(String gateway, Message message) {
    if (hosts.heardFromGateway(gateway, message)
        && message instanceof Carried carried
        && carried.getLeg() == Carried.Leg.TO_SITE) {
      var _ = Items.open(carried, gateway, this::takeCarried);
    }
  }

  private void takeCarried(Address host, List<Message> messages) {
    if (context.layout().isHost(host.node())) {
      receiveAll(host, messages);
    }
  }

  private void take(Address from, Message message) {
    switch (message) {
      case Answer answer -> groupClient.answered(answer);
      case Leader leader -> {
        groupClient.heardOf(leader);
        inspector.heard(from.node(), leader);
      }
      case Echo echo -> calls.admission.lag.returned(echo);
      case Roster roster -> rosters.update(roster.getShard(), roster);
      case Invitation invitation -> follower.consider(invitation);
      case Suspended suspended -> {
        rosters.check(suspended.getShard());
        isolation.ownerIsSuspended(suspended.getShard());
      }
      default -> hosts.receive(from, message);
    }
  }

  @Override
  public void linkLost(String node) {
    groupClient.linkLost(node);
    hosts.linkLost(node);
  }

  private void rosterChanged() {
    hosts.rosterChanged();
    router.unpark();
  }

  private void tick(Duration untilNext) {
    if (!rooms.isEmpty() || !calls.isEmpty()) {
      ticker.noteWork();
    }
    calls.tick(untilNext);
    unusedNames.tick();
    groupClient.tick();
    if (isolation.tick(untilNext)) {
      rooms.values().forEach(Room::strand);
    }
    hosts.tick();
    router.unpark();
  }
}
