package io.tenure.node;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoop;
import io.tenure.admin.BackupRelay;
import io.tenure.admin.ClusterControls;
import io.tenure.admin.FoundingControls;
import io.tenure.admin.Reachability;
import io.tenure.admin.VouchRefusal;
import io.tenure.backup.open.Feed;
import io.tenure.code.DeployRelay;
import io.tenure.code.Registry;
import io.tenure.code.local.LoadedCode;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.http.HttpSecurity;
import io.tenure.edge.http.HttpServer;
import io.tenure.edge.http.NodeControls;
import io.tenure.edge.http.OriginPolicy;
import io.tenure.edge.yjs.YjsProtocol;
import io.tenure.net.NettyLoop;
import io.tenure.net.Sockets;
import io.tenure.net.Transport;
import io.tenure.runtime.Application;
import io.tenure.runtime.CodeGate;
import io.tenure.runtime.sandbox.HeapMonitor;
import io.tenure.stalls.StallRecorder;
import io.tenure.telemetry.JsonLogs;
import io.tenure.telemetry.MetricCatalog;
import io.tenure.telemetry.TraceExport;
import io.tenure.telemetry.Tracing;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import io.tenure.yjs.YjsType;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One process: starts its roles in order, and answers for them to an operator. */
final class Node implements NodeControls {
  private static final Logger log = LoggerFactory.getLogger(Node.class);
  private static final String DRAINING = "this node is draining";
  private static final Duration WARMING_INTERVAL = Duration.ofSeconds(5);
  private static final Duration CATCH_UP_INTERVAL = Duration.ofMillis(250);

  /** Only a host that has its process to itself has any. */
  final Optional<LastWords> lastWords;

  private final NodeOptions options;
  private final PrometheusMeterRegistry meters =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final HeapMonitor heap = HeapMonitor.watch();
  private final CatchUpWatch catchUp = new CatchUpWatch(System.nanoTime());
  private final AppReloader reloader;
  private final Optional<LoadedCode> code;
  private final NodeSecurity security;
  private final DataFolder folder;
  private final WarmUp warmUp;
  private final SocketLoops sockets;
  private final Optional<TraceExport> traceExport;
  private final Wiring wiring;
  private final VitalsMeter vitals;
  private final Membership membership;
  private volatile Optional<EdgeRole> edge = Optional.empty();
  private volatile Optional<HostRole> host = Optional.empty();
  private volatile Optional<ReplicaRoles> replicas = Optional.empty();
  private volatile Optional<ClusterControls> cluster = Optional.empty();
  private volatile Optional<BackupRelay> backupRelay = Optional.empty();
  private volatile Optional<DeployRelay> deployRelay = Optional.empty();
  private volatile Optional<FoundingControls> founding = Optional.empty();
  private volatile boolean isStopping;

  /** Null until somebody asks for it. */
  private Feed feed;

  Node(NodeOptions options, boolean ownsProcess) {
    this.options = options;
    HeapSizer.start(heap, () -> edge.map(EdgeRole::refusedCalls).orElse(0L));
    if (options.id == null) {
      options.id = DataFolder.idIn(options.data).orElseGet(() -> NodeIds.madeUp(options));
    }
    warmUp = new WarmUp(options.warmsUp && (options.has(Role.EDGE) || options.has(Role.HOST)));
    NodeInfo self = options.self();
    JsonLogs.identify(self.getId(), self.getRegion());
    meters.config().meterFilter(new MetricCatalog());
    security = new NodeSecurity(options, self, meters);
    reloader = new AppReloader(options.host.app);
    Optional<Application> application =
        options.has(Role.HOST) ? Optional.of(reloader.load()) : Optional.empty();
    folder = new DataFolder(options.data, self);
    security.offerInitTokenIn(options.data);
    security.keepRevocationsIn(options.data);
    sockets = new SocketLoops(options);
    EventLoop links = sockets.links;
    var transport = new Transport(self, links, options::pretendDelayNanosTo);
    security.protect(transport);
    if (options.noDetours) {
      transport.forbidDetours();
    }
    NettyLoop.of(links)
        .allowPauses(transport::patienceNanos, /* sharers= */ 1, sockets.sendersOnLinks);
    StallRecorder.start(folder.stallLog(), meters);
    TelemetryOptions telemetry = options.telemetry;
    traceExport = telemetry.traceExport(self);
    Tracing tracing =
        traceExport
            .map(export -> export.tracing(telemetry.traceRatio, telemetry.tracesPerSecond))
            .orElse(Tracing.OFF);
    wiring = new Wiring(self, transport, meters, tracing);
    lastWords =
        application
            .filter(_ -> ownsProcess)
            .map(_ -> new LastWords(wiring, folder, options.security.tlsFolder));
    var registry = new Registry(security.deployTrust, () -> wiring.layout().map().getCluster());
    var yjs = new YjsType();
    code = application.map(own -> new LoadedCode(own, folder.code(), reloader, registry, yjs));
    vitals =
        new VitalsMeter(
            options.cores,
            meters,
            security::troubles,
            new TrafficMeter(
                meters,
                () -> host.map(HostRole::hottestObjects).orElse(List.of()),
                () -> host.stream().flatMap(HostRole::costliestObjects),
                () -> replicas.stream().flatMap(roles -> roles.shares.largestObjects())),
            () -> Stream.concat(troubles().stream(), impairment().stream()).toList(),
            () -> code.map(LoadedCode::description).orElse(""),
            () -> lastWords.map(LastWords::holds).orElse(List.of()));
    membership =
        new Membership(
            wiring,
            folder,
            options.clusterId(),
            new Seeds(options.seeds, transport, links),
            vitals);
  }

  /** The result comes only if the cluster refuses this node, and is the reason. */
  CompletableFuture<String> start() {
    new JvmMemoryMetrics().bindTo(meters);
    new ProcessorMetrics().bindTo(meters);
    wiring.transport.tally.bindTo(meters);
    // Both ports first, so that a node which cannot have them has touched no replica.
    wiring.transport.listen(Sockets.parse(options.listen));
    listenForHttp(Sockets.parse(options.http));
    var trust =
        new RememberingTrust(
            security.deployTrust,
            folder.acceptedDeployment(),
            task -> Thread.ofPlatform().name("deployment-note").start(task));
    CodeGate gate = lastWords.<CodeGate>map(it -> it.running).orElse(CodeGate.OPEN);
    host =
        code.map(
            it ->
                new HostRole(
                    options,
                    wiring,
                    sockets.serving,
                    it,
                    trust,
                    heap,
                    gate,
                    catchUp::isCatchingUp));
    code.ifPresent(it -> reloader.watch(it::reload));
    if (options.has(Role.STORE) || options.has(Role.COORDINATOR)) {
      replicas = Optional.of(new ReplicaRoles(options, wiring, folder, sockets.serving));
    }
    CompletableFuture<String> refusal =
        membership.join(replicas, host, options.coordinator.awaitsRestore);
    // Peers would refuse a backup's questions, and an order to found, from any other certificate.
    boolean isTrusted = replicas.isPresent() || options.security.tlsFolder == null;
    founding = Optional.of(membership.foundingControls(isTrusted));
    if (isTrusted) {
      backupRelay = Optional.of(membership.startBackupRelay());
    }
    deployRelay = edge.map(_ -> membership.startDeployRelay());
    cluster = Optional.of(membership.startEnvoy());
    NettyLoop.of(sockets.links).every(WARMING_INTERVAL, wiring::warmStandbyLinks);
    NettyLoop.of(sockets.links).every(CATCH_UP_INTERVAL, this::watchCatchUp);
    host.ifPresent(role -> role.watchWarmUp(warmUp::isCold));
    NettyLoop links = NettyLoop.of(sockets.links);
    host.ifPresent(role -> role.watchLateness(wiring, links, vitals::roomPercent));
    if (options.warmsUp) {
      host.ifPresent(role -> role.watchReturningLoad(wiring, links, this::areReplicasStarting));
    }
    warmUp.start(
        () -> areReplicasStarting() && !WarmUp.hasCoresToSpare(), this::callsSoFar, servingLoops());
    log.info("{} runs in region {} as {}", options.id, options.region, wiring.self.getRolesList());
    // A removed edge may still have clients. A twin must not say another word.
    return refusal
        .whenCompleteAsync((_, _) -> handOver())
        .applyToEither(wiring.transport.dismissal(), why -> why);
  }

  /** Returns once the process may end. */
  void handOver() {
    isStopping = true;
    new HandOver().take(edge, options.edge.stopNotice, host, replicas);
    traceExport.ifPresent(TraceExport::flush);
    lastWords.ifPresent(LastWords::noteOrderlyStop);
  }

  /** Without an edge, the port is only for health and metrics. */
  private void listenForHttp(InetSocketAddress address) {
    if (options.has(Role.EDGE)) {
      edge = Optional.of(new EdgeRole(sockets, wiring, address, this));
    } else {
      HttpServer.start(
          address, sockets.http, Map.of(), Budgets.ofHeap(), YjsProtocol::new, this, meters);
    }
  }

  @Override
  public List<String> obstacles() {
    List<String> obstacles = isDraining() ? List.of(DRAINING) : troubles();
    return obstacles.isEmpty() ? host.flatMap(HostRole::reliance).stream().toList() : obstacles;
  }

  @Override
  public List<String> edgeObstacles() {
    List<String> obstacles = isDraining() ? List.of(DRAINING) : orWarmUp(edgeTroubles());
    boolean areServedElsewhere = host.filter(HostRole::mayLoadBeReturning).isPresent();
    return obstacles.isEmpty() && warmUp.keepsClientsAway(areServedElsewhere, areReplicasStarting())
        ? List.of("this node is warming up, while other hosts run its objects")
        : obstacles;
  }

  @Override
  public List<String> warnings() {
    Reachability reach = reachability();
    List<String> outages = reach.servesMost() ? reach.outages() : List.of();
    return Stream.of(olderPeers().stream(), outages.stream(), impairment().stream())
        .flatMap(it -> it)
        .toList();
  }

  private Optional<String> olderPeers() {
    return Readiness.olderPeers(wiring.transport.olderPeers().ids());
  }

  private Optional<String> impairment() {
    return host.flatMap(HostRole::impairment);
  }

  private void watchCatchUp() {
    replicas.ifPresent(own -> own.describeTo(catchUp));
  }

  private boolean areReplicasStarting() {
    return replicas.isPresent() && wiring.layout().canServe() && catchUp.isCatchingUp();
  }

  private List<Executor> servingLoops() {
    List<Executor> loops = new ArrayList<>();
    sockets.http.forEach(loops::add);
    host.ifPresent(role -> loops.addAll(role.loops()));
    return loops;
  }

  private double callsSoFar() {
    return Stream.of("tenure.edge.calls", "tenure.host.commits")
        .flatMap(name -> meters.find(name).counters().stream())
        .mapToDouble(Counter::count)
        .sum();
  }

  private boolean isDraining() {
    return !isStopping
        && wiring
            .layout()
            .node(wiring.self.getId())
            .filter(it -> it.getState() == NodeInfo.State.DRAINING)
            .isPresent();
  }

  private List<String> troubles() {
    List<String> troubles = new ArrayList<>(edgeTroubles());
    if (!isStopping) {
      replicas.ifPresentOrElse(
          own -> troubles.addAll(own.obstacles()),
          () -> Readiness.emptySeats(wiring.layout(), options.id).ifPresent(troubles::add));
      // A node that says that it is ready must not go on declining objects.
      watchCatchUp();
      host.flatMap(HostRole::obstacle).ifPresent(troubles::add);
      if (!troubles.isEmpty()) {
        troubles.addAll(membership.unreachedSeeds());
      }
    }
    return orWarmUp(troubles);
  }

  /** It passes by itself within seconds, so any other trouble is more worth telling. */
  private List<String> orWarmUp(List<String> troubles) {
    Duration uptime = Duration.ofMillis(ManagementFactory.getRuntimeMXBean().getUptime());
    // After a restart of all nodes, clients that came before the shards had leaders would slow the
    // stores down, and their objects would go to whichever region's host had caught up first.
    boolean awaitsShards = options.warmsUp && options.has(Role.EDGE) && !reachability().isKnown();
    boolean isWarmingUp = awaitsShards || warmUp.holdsUpReadiness(uptime);
    return troubles.isEmpty() && isWarmingUp ? List.of("this node is warming up") : troubles;
  }

  private List<String> edgeTroubles() {
    if (isStopping) {
      return List.of("this node is stopping");
    }
    Reachability reach = reachability();
    return membership
        .obstacle()
        .or(() -> edge.flatMap(_ -> security.obstacle()))
        .map(List::of)
        .orElse(reach.servesMost() ? List.of() : reach.outages());
  }

  private Reachability reachability() {
    return cluster.map(ClusterControls::reachability).orElse(Reachability.UNKNOWN);
  }

  @Override
  public OriginPolicy originPolicy() {
    return options.originPolicy();
  }

  @Override
  public HttpSecurity httpSecurity() {
    return security.http;
  }

  @Override
  public boolean mayReadStoredState() {
    return options.has(Role.HOST) || options.security.tlsFolder == null;
  }

  @Override
  public String metrics() {
    return meters.scrape();
  }

  @Override
  public Optional<ClusterControls> cluster() {
    return cluster;
  }

  @Override
  public Optional<FoundingControls> founding() {
    return founding;
  }

  @Override
  public Optional<BackupRelay> backupRelay() {
    return backupRelay;
  }

  @Override
  public synchronized Optional<Feed> feed() {
    if (feed == null && cluster.isPresent()) {
      feed = new Feed(options.archive, () -> wiring.layout().map(), cluster.get()::fields);
    }
    return Optional.ofNullable(feed);
  }

  @Override
  public Optional<DeployRelay> deployRelay() {
    return deployRelay;
  }

  @Override
  public List<Integer> vouch(Set<String> givenUp) throws VouchRefusal {
    return replicas.isPresent() ? replicas.get().vouch(givenUp) : List.of();
  }
}
