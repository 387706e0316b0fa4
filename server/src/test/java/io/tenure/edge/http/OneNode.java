package io.tenure.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.channel.EventLoop;
import io.tenure.admin.ClusterControls;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.edge.HostLane;
import io.tenure.edge.Lane;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.routing.Hints;
import io.tenure.edge.yjs.YjsProtocol;
import io.tenure.group.Log;
import io.tenure.group.Machine;
import io.tenure.group.Records;
import io.tenure.host.Host;
import io.tenure.host.lease.IdleRelease;
import io.tenure.host.state.MemoryBudget;
import io.tenure.kv.MemoryTable;
import io.tenure.loop.ManualLoop;
import io.tenure.quillroom.Board;
import io.tenure.quillroom.Chat;
import io.tenure.quillroom.Counter;
import io.tenure.quillroom.Register;
import io.tenure.runtime.Application;
import io.tenure.runtime.Environment;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Turns;
import io.tenure.runtime.outgoing.EffectThreads;
import io.tenure.simulation.Club;
import io.tenure.store.directory.Partition;
import io.tenure.store.shard.Shard;
import io.tenure.wire.Address;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Outbox;
import io.tenure.wire.Receiver;
import io.tenure.wire.Reply;
import io.tenure.wire.WakeUp;
import io.tenure.yjs.Yjs;
import io.tenure.yjs.YjsType;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * The real edge, host, directory and shard on one manual loop, so that what a client sends goes as
 * far as it would in a cluster. An exception that would halt a node is thrown from the loop.
 */
final class OneNode implements NodeControls {
  private static final String ID = "a-1";
  private static final NodeInfo SELF = NodeInfo.newBuilder().setId(ID).setRegion("a").build();
  private static final int PARTITION = 1;
  private static final int SHARD = 2;
  private static final Layout LAYOUT =
      new Layout(
          ClusterMap.newBuilder()
              .setVersion(1)
              .addNodes(SELF)
              .addGroups(group(PARTITION, Group.Kind.PARTITION))
              .addGroups(group(SHARD, Group.Kind.SHARD).addHosts(ID))
              .build());
  private static final YjsType YJS = new YjsType();
  final ManualLoop loop = new ManualLoop();

  /** How far the wall clock that objects read has been set. */
  long objectsClockStepMillis;

  private final Application application =
      Application.of(
          new Environment(
              Map.of(),
              () -> Instant.ofEpochMilli(loop.wallMillis() + objectsClockStepMillis),
              loop::nanoTime),
          Counter.class,
          Register.class,
          Chat.class,
          Board.class,
          Club.class,
          Depot.class,
          Till.class,
          Tally.class,
          RenewedIdSecretTest.Raffle.class,
          RenewedIdSecretTest.Foyer.class,
          DroppedEventsTest.Forum.class,
          InstanceTimersTest.Pad.class,
          Tally.Teller.class,
          Depot.Letterbox.class,
          FailedAdmissionTest.Porter.class,
          RawSocketTest.Parrot.class,
          EventsResponseTest.Ticker.class,
          StringsHeaderTest.Mirror.class);

  final Lane lane;
  Layout layout = LAYOUT;
  OriginPolicy origins = new OriginPolicy(List.of(), HostNames.LOOPBACK);
  HttpSecurity security = HttpSecurity.OPEN;

  /** What the host's replies are made to say of their objects. */
  int objectPressure;

  /** While this is not null, it stands in for the value of the host's replies. */
  ByteString forgedValue;

  /** What becomes of each turn's outcome. */
  UnaryOperator<Outcome> outcomes = outcome -> outcome;

  /** What becomes of each of the host's replies. */
  UnaryOperator<Reply> forger = reply -> reply;

  /** While this is not null, the host's replies are put here instead of being delivered. */
  List<Runnable> heldReplies;

  /** Gets each message with the task that delivers it, and may keep that for later. */
  BiConsumer<Message, Runnable> network = (_, delivery) -> loop.execute(delivery);

  Supplier<String> metrics = () -> "";

  private final Map<Address, Receiver> receivers = new HashMap<>();

  OneNode() {
    Address edge = Address.edgeLane(ID, 0);
    lane = new Lane(context(edge), new Hints(100), Budgets.ofHeap());
    receivers.put(edge, lane);
    Turns turns =
        task ->
            loop.execute(
                () -> task.finished(outcomes.apply(task.run(loop.nanoTime())), 0, loop.nanoTime()));
    Address host = Address.host(ID);
    Address routerAddress = Address.hostLane(ID, 0);
    var router = new HostLane(context(routerAddress), new Hints(100), Budgets.ofHeap());
    receivers.put(routerAddress, router);
    receivers.put(
        host,
        new Host(
            context(host),
            type -> type.equals(Yjs.TYPE) ? Optional.of(YJS) : application.type(type),
            turns,
            IdleRelease.after(Duration.ofMinutes(1)),
            MemoryBudget.of(() -> 64 << 20),
            router,
            EffectThreads.VIRTUAL));
    startLeader(PARTITION, Partition::new);
    startLeader(SHARD, parts -> new Shard(parts, Duration.ofHours(1), () -> 1 << 20));
  }

  /** Rings the object's alarms that are due. This shard knows no hosts, and so wakes nothing. */
  void wake(String object) {
    var wakeUp =
        WakeUp.newBuilder().setShard(SHARD).setObject(object).setNowMillis(loop.wallMillis());
    outbox(Address.replica(ID, SHARD)).send(Address.host(ID), wakeUp.build());
  }

  private static Group.Builder group(int id, Group.Kind kind) {
    return Group.newBuilder().setId(id).setKind(kind).setHome("a").addMembers(ID).setFounded(true);
  }

  private Context context(Address address) {
    var meters = new CompositeMeterRegistry();
    return new Context(
        SELF, address, loop, outbox(address), new SplittableRandom(1), () -> layout, meters);
  }

  private Outbox outbox(Address from) {
    return (to, message) -> {
      assertThat(Records.parse(message.getParserForType(), message.toByteString()))
          .as("a message after its way over a link")
          .isEqualTo(message);
      Message sent =
          message instanceof Reply reply && objectPressure > 0
              ? reply.toBuilder().setObjectPressure(objectPressure).build()
              : message;
      Runnable delivery = () -> receivers.get(to).receive(from, forged(sent));
      if (heldReplies != null && message instanceof Reply) {
        heldReplies.add(delivery);
      } else {
        network.accept(sent, delivery);
      }
    };
  }

  private Message forged(Message message) {
    if (message instanceof Reply reply) {
      return forger.apply(
          forgedValue == null ? reply : reply.toBuilder().setValue(forgedValue).build());
    }
    return message;
  }

  private void startLeader(int group, Machine.Factory factory) {
    Address address = Address.replica(ID, group);
    var table = new MemoryTable();
    Log log = entry -> loop.execute(() -> apply(address, table.appliedIndex() + 1, entry));
    Machine machine =
        factory.create(new Machine.Parts(group, ID, table, log, loop, outbox(address)));
    receivers.put(address, machine);
    machine.leaderChanged(ID, 1);
  }

  private void apply(Address replica, long index, ByteString entry) {
    ((Machine) receivers.get(replica)).apply(index, entry);
  }

  @Override
  public List<String> obstacles() {
    return List.of();
  }

  @Override
  public OriginPolicy originPolicy() {
    return origins;
  }

  @Override
  public HttpSecurity httpSecurity() {
    return security;
  }

  @Override
  public String metrics() {
    return metrics.get();
  }

  @Override
  public Optional<ClusterControls> cluster() {
    return Optional.empty();
  }

  @Override
  public List<Integer> vouch(Set<String> givenUp) {
    return List.of();
  }

  Routes routes(EventLoop events, Budgets budgets) {
    return new Routes(this, lane, events, budgets, YjsProtocol::new);
  }
}
