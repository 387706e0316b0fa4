package io.tenure.node;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.tenure.app.Application;
import io.tenure.app.Heap;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.cluster.Member;
import io.tenure.coordinator.Planner;
import io.tenure.edge.Hints;
import io.tenure.edge.Lane;
import io.tenure.http.HttpServer;
import io.tenure.http.NodeControls;
import io.tenure.loop.Loop;
import io.tenure.loop.ThreadLoop;
import io.tenure.net.GatheringOutbox;
import io.tenure.net.Mailbox;
import io.tenure.net.NettyLoop;
import io.tenure.net.Sockets;
import io.tenure.net.Transport;
import io.tenure.wire.Address;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Receiver;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One process: its roles, wired to the network, the disk and each other. */
final class Node implements Member.Owner, NodeControls {
  private static final Logger log = LoggerFactory.getLogger(Node.class);

  /** About a tenth of the heap. */
  private static final long HINTS = Math.min(2_000_000, Runtime.getRuntime().maxMemory() / 2500);

  private final NodeOptions options;
  private final NodeInfo self;
  private final PrometheusMeterRegistry meters =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final CompletableFuture<String> refusal = new CompletableFuture<>();
  private final Optional<Application> application;
  private final DataFolder folder;
  private final Transport transport;
  private final Seeds seeds;
  private final Heap heap = Heap.watch();
  private final Loop memberLoop = new ThreadLoop("member");
  private volatile Optional<Groups> groups = Optional.empty();
  private volatile Optional<HostLoops> host = Optional.empty();
  private volatile Layout layout = Layout.NONE;

  Node(NodeOptions options) {
    this.options = options;
    this.self = options.self();
    if (options.has(Role.HOST) && options.apps.isEmpty()) {
      throw new IllegalArgumentException("a host needs object types: give --app JAR");
    }
    this.application =
        options.has(Role.HOST) ? Optional.of(Application.load(options.apps)) : Optional.empty();
    this.folder = new DataFolder(options.data, self);
    EventLoop links = Sockets.newLoops("links", 1).next();
    this.transport = new Transport(self, links, options::pretendDelayNanosTo);
    this.seeds = new Seeds(options.seeds, transport, links);
  }

  /** Returns only if the cluster refuses this node, with the reason. */
  String run() {
    HeapSizer.start(heap, meters.counter("tenure.edge.shed")::count);
    new JvmMemoryMetrics().bindTo(meters);
    new ProcessorMetrics().bindTo(meters);
    ClusterMap saved = folder.savedMap();
    transport.belongTo(saved.getCluster());
    saved.getNodesList().forEach(transport::locate);
    // Both ports first, so that a node which cannot have them has touched no replica.
    transport.listen(Sockets.parse(options.listen));
    startHttp();
    application.ifPresent(this::startHost);
    if (options.has(Role.STORE) || options.has(Role.COORDINATOR)) {
      groups = Optional.of(new Groups(options, folder.groups(), transport, meters));
    }
    use(saved);
    start(Address.member(self.getId()), memberLoop, context -> new Member(context, this));
    seeds.start(self);
    log.info("{} runs in region {} as {}", self.getId(), self.getRegion(), self.getRolesList());
    return refusal.join();
  }

  private void startHttp() {
    boolean isEdge = options.has(Role.EDGE);
    Map<Executor, Lane> lanes = new ConcurrentHashMap<>();
    EventLoopGroup loops =
        Sockets.newNappingLoops(
            "http",
            isEdge ? options.edgeThreads : 1,
            loop -> lanes.containsKey(loop) ? lanes.get(loop).patienceNanos() : 0);
    var hints = new Hints(HINTS);
    for (int i = 0; isEdge && i < options.edgeThreads; i++) {
      var loop = new NettyLoop(loops.next());
      Address address = Address.edgeLane(self.getId(), i);
      lanes.put(loop.events(), start(address, loop, context -> new Lane(context, hints)));
    }
    HttpServer.start(Sockets.parse(options.http), loops, lanes, this, meters);
  }

  private void startHost(Application types) {
    Address address = Address.host(self.getId());
    var loops =
        new HostLoops(options, types, heap, meters, (loop, own) -> context(address, loop, own));
    transport.register(address, loops.newReceiver());
    host = Optional.of(loops);
  }

  /** Builds a role on its own loop, and gives it a mailbox. */
  private <R extends Receiver> R start(Address address, Loop loop, Function<Context, R> role) {
    Context context = context(address, loop, meters);
    R receiver = CompletableFuture.supplyAsync(() -> role.apply(context), loop).join();
    transport.register(address, new Mailbox(loop, receiver));
    return receiver;
  }

  private Context context(Address address, Loop loop, MeterRegistry registry) {
    var random = new SplittableRandom(new SecureRandom().nextLong());
    var outbox = new GatheringOutbox(loop, transport.outbox(address));
    return new Context(self, address, loop, outbox, random, () -> layout, registry);
  }

  @Override
  public Collection<NodeInfo> seedsMet() {
    return seeds.met();
  }

  @Override
  public int seedCount() {
    return options.seeds.size();
  }

  @Override
  public void found(List<NodeInfo> founders) {
    log.info("Founding a new cluster");
    groups.orElseThrow().follow(Planner.firstMap(UUID.randomUUID().toString(), founders));
  }

  @Override
  public void adopt(ClusterMap map) {
    folder.save(map);
    transport.belongTo(map.getCluster());
    for (NodeInfo node : map.getNodesList()) {
      // An entry that has not changed may be older than what the node has told us itself.
      if (!layout.node(node.getId()).equals(Optional.of(node))) {
        transport.locate(node);
      }
    }
    use(map);
  }

  private void use(ClusterMap map) {
    groups.ifPresent(replicas -> replicas.follow(map));
    layout = new Layout(map);
  }

  @Override
  public List<Report.Led> groupsLed() {
    return groups.map(Groups::led).orElse(List.of());
  }

  /** Lingers a moment, so that the other founders get to hear enough to say the same. */
  @Override
  public void refuse(String why) {
    memberLoop.after(Duration.ofSeconds(1).toNanos(), () -> refusal.complete(why));
  }

  @Override
  public List<String> obstacles() {
    List<String> obstacles = new ArrayList<>();
    Readiness.obstacle(layout, self, seeds.silent()).ifPresent(obstacles::add);
    groups.ifPresent(replicas -> obstacles.addAll(replicas.obstacles()));
    host.flatMap(HostLoops::obstacle).ifPresent(obstacles::add);
    return obstacles;
  }

  @Override
  public String metrics() {
    return meters.scrape();
  }

  @Override
  public List<Integer> vouch() {
    return groups.map(Groups::vouch).orElse(List.of());
  }
}
