package io.tenure.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.Message;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoop;
import io.tenure.cluster.Layout;
import io.tenure.edge.HostLane;
import io.tenure.edge.Lane;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.http.BareEdge;
import io.tenure.edge.routing.Hints;
import io.tenure.edge.yjs.YjsProtocol;
import io.tenure.host.Host;
import io.tenure.host.HostDispatcher;
import io.tenure.host.lease.IdleRelease;
import io.tenure.host.state.MemoryBudget;
import io.tenure.net.NettyLoop;
import io.tenure.net.PrivatePort;
import io.tenure.net.Sockets;
import io.tenure.net.Transport;
import io.tenure.runtime.Application;
import io.tenure.runtime.outgoing.EffectThreads;
import io.tenure.runtime.scheduling.HostLoop;
import io.tenure.store.directory.Partition;
import io.tenure.store.shard.Shard;
import io.tenure.telemetry.Tracing;
import io.tenure.wire.Address;
import io.tenure.wire.BatchResult;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Ping;
import io.tenure.wire.Question;
import io.tenure.wire.Receiver;
import io.tenure.wire.Role;
import io.tenure.wire.Timeouts;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * The cluster on which a {@link Rehearsal} plays: an edge, two hosts, a shard and a directory, on
 * two nodes inside this process. They run the real code, and share no state with the real node.
 * Only Raft and RocksDB are left out, which a real store exercises as a follower anyway.
 *
 * <p>One thread at a time may use it.
 */
final class RehearsalCluster implements AutoCloseable {
  private static final String REGION = "rehearsal";
  private static final int PARTITION = 1;
  private static final int SHARD = 2;
  private static final long HINTS = 10_000;
  private static final long CACHE_BYTES = 16 << 20;
  private static final Duration FOR_GOOD = Duration.ofHours(1);
  private static final int PATIENCE_SECONDS = 10;

  /** It notes the host's tenancy, so that a crash can end it without a wait. */
  private static final class RunningHost implements Receiver {
    final Wiring node;
    final HostLoop loop;
    private final Receiver dispatcher;
    volatile long tenancy;

    RunningHost(Wiring node, Application types) {
      this.node = node;
      loop = new HostLoop("rehearsal-host");
      var memory = MemoryBudget.of(() -> CACHE_BYTES);
      Address laneAddress = Address.hostLane(node.self.getId(), 0);
      HostLane router =
          node.build(
              laneAddress,
              loop,
              new CompositeMeterRegistry(),
              context -> new HostLane(context, new Hints(HINTS), Budgets.ofHeap()));
      node.transport.register(laneAddress, node.newMailbox(loop, router));
      var idleRelease = IdleRelease.after(FOR_GOOD);
      Host host =
          node.build(
              address(),
              loop,
              HostRole.tagged(node.meters, 0),
              context ->
                  new Host(
                      context,
                      types::type,
                      loop,
                      idleRelease,
                      memory,
                      router,
                      EffectThreads.VIRTUAL));
      dispatcher = new HostDispatcher(List.of(node.newMailbox(loop, host)));
      node.transport.register(address(), this);
    }

    Address address() {
      return Address.host(node.self.getId());
    }

    @Override
    public void receive(Address from, Message message) {
      if (message instanceof BatchResult result) {
        tenancy = result.getTenancy();
      }
      dispatcher.receive(from, message);
    }
  }

  private final EventLoop events = Sockets.newLoops("rehearsal", 1).next();
  private final NettyLoop loop = NettyLoop.of(events);
  private final Application types = Application.of(RehearsalObject.class);
  private final NodeInfo front = nodeInfo("rehearsal-1", Role.EDGE);
  private final NodeInfo back = nodeInfo("rehearsal-2", Role.STORE);
  private final Layout layout = new Layout(map());
  private final Queue<RunningHost> hosts = new ArrayDeque<>();
  private Lane lane;

  /** Returns the port at which the edge accepts so many connections. */
  InetSocketAddress start(int connections)
      throws InterruptedException, ExecutionException, TimeoutException {
    Wiring edge = wire(front);
    Wiring store = wire(back);
    PrivatePort.link(events, edge.transport, store.transport).get(PATIENCE_SECONDS, SECONDS);
    RehearsalGroup.start(PARTITION, store, loop, parts -> new Partition(parts, layout::isShard));
    RehearsalGroup.start(
        SHARD,
        store,
        loop,
        parts ->
            new Shard(
                parts,
                FOR_GOOD,
                () -> CACHE_BYTES,
                layout.crew(SHARD)::choose,
                new MappedGroups(() -> layout)));
    hosts.add(new RunningHost(edge, types));
    hosts.add(new RunningHost(store, types));
    var budgets = Budgets.ofHeap();
    lane =
        edge.start(
            Address.edgeLane(front.getId(), 0),
            loop,
            context -> new Lane(context, new Hints(HINTS), budgets));
    return PrivatePort.open(
        events, connections, BareEdge.handler(events, lane, budgets, YjsProtocol::new));
  }

  /** Crashes the older host and starts it afresh, so that its objects fail over. */
  void crashHost() {
    RunningHost lost = hosts.remove();
    lost.loop.close();
    lost.node
        .transport
        .outbox(lost.address())
        .send(
            Address.replica(back.getId(), SHARD),
            Question.newBuilder().setEndTenancy(lost.tenancy).build());
    // The next host registers gauges of the same names.
    lost.node.meters.clear();
    hosts.add(new RunningHost(lost.node, types));
    loop.execute(
        () -> {
          lane.linkLost(lost.node.self.getId());
          // The edge would otherwise wait to see whether the host is gone for good.
          lane.receive(lost.address(), Ping.getDefaultInstance());
        });
  }

  @Override
  public void close() {
    hosts.forEach(host -> host.loop.close());
    // The last tasks find their loop closed. That is no bug, and must not halt the node.
    events.execute(() -> Thread.currentThread().setUncaughtExceptionHandler((_, _) -> {}));
    events.parent().shutdownGracefully(0, PATIENCE_SECONDS, SECONDS);
  }

  private Wiring wire(NodeInfo self) {
    var transport = new Transport(self, events, _ -> 0);
    transport.forbidDetours();
    transport.belongTo(layout.map().getCluster());
    var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    var wiring = new Wiring(self, transport, meters, Tracing.OFF);
    wiring.publish(layout);
    return wiring;
  }

  private ClusterMap map() {
    Group group =
        Group.newBuilder().setHome(REGION).addMembers(back.getId()).setFounded(true).build();
    return ClusterMap.newBuilder()
        .setCluster(UUID.randomUUID().toString())
        .setVersion(1)
        .setFormat(Formats.NEWEST)
        // However slow the machine is, no host is lost unless it is meant to be.
        .setFailureTimeoutMillis((int) Timeouts.LONGEST_SETTING.toMillis())
        .addNodes(front)
        .addNodes(back)
        .addGroups(group.toBuilder().setId(PARTITION).setKind(Group.Kind.PARTITION))
        .addGroups(
            group.toBuilder()
                .setId(SHARD)
                .setKind(Group.Kind.SHARD)
                .addAllHosts(List.of(front.getId(), back.getId()))
                .addAllWeights(List.of(1, 1)))
        .build();
  }

  /** Nothing can listen on port 0, so a node that loses its link dials no stranger. */
  private static NodeInfo nodeInfo(String id, Role besidesHost) {
    return NodeInfo.newBuilder()
        .setId(id)
        .setRegion(REGION)
        .setAddress("127.0.0.1:0")
        .setNewestFormat(Formats.NEWEST)
        .addRoles(Role.HOST)
        .addRoles(besidesHost)
        .build();
  }
}
