package io.tenure.simulation;

import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.cluster.Member;
import io.tenure.cluster.ReplicaNumbers;
import io.tenure.coordinator.Coordinator;
import io.tenure.coordinator.Planner;
import io.tenure.edge.Lane;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.routing.Hints;
import io.tenure.gateway.Courier;
import io.tenure.gateway.Gateway;
import io.tenure.gateway.GatewayIntake;
import io.tenure.group.Machine;
import io.tenure.host.Host;
import io.tenure.host.lease.IdleRelease;
import io.tenure.host.state.MemoryBudget;
import io.tenure.node.MappedGroups;
import io.tenure.node.ShareReporters;
import io.tenure.runtime.Application;
import io.tenure.runtime.Turns;
import io.tenure.store.directory.Partition;
import io.tenure.store.shard.Shard;
import io.tenure.wire.Address;
import io.tenure.wire.ClusterIds;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Outbox;
import io.tenure.wire.Receiver;
import io.tenure.wire.Report;
import io.tenure.wire.Role;
import io.tenure.wire.SurveyRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** One node of a {@link ScaleCluster}, wired as a real one is. Its map outlives a restart. */
final class ScaleProcess implements Member.Owner {
  private static final Application TYPES = Application.of(Tape.class);
  private static final String CLUSTER = "simulated";

  final SimNode node;
  Layout layout = Layout.NONE;

  private final ScaleCluster cluster;
  private final Map<Integer, ScaleGroup> groups = new TreeMap<>();
  private final ShareReporters shares = new ShareReporters();
  private String givenCluster = "";

  ScaleProcess(ScaleCluster cluster, NodeInfo info) {
    this.cluster = cluster;
    this.node = new SimNode(cluster.world, info, 1, _ -> boot());
  }

  boolean has(Role role) {
    return node.info.getRolesList().contains(role);
  }

  Lane lane() {
    return (Lane) node.mailboxes.get(Address.edgeLane(node.id(), 0).mailbox());
  }

  /** Does what an operator's init does, if this node is running. */
  void init() {
    if (node.mailboxes.get(Address.member(node.id()).mailbox()) instanceof Member member) {
      node.loop().execute(() -> member.init(/* isForRestore= */ false, _ -> {}));
    }
  }

  private void boot() {
    givenCluster = cluster.isFounded() ? CLUSTER : "";
    start(Address.member(node.id()), context -> new Member(context, this));
    if (has(Role.EDGE)) {
      start(
          Address.edgeLane(node.id(), 0),
          context -> new Lane(context, new Hints(10_000), Budgets.ofHeap()));
      start(Address.gateway(node.id()), Gateway::new);
    }
    if (has(Role.HOST)) {
      Address address = Address.host(node.id());
      start(address, ScaleProcess::newHost);
      Receiver host = node.mailboxes.get(address.mailbox());
      start(
          Address.gatewayIntake(node.id()),
          context -> new GatewayIntake(context.layouts(), host, context.outbox()));
    }
    follow(layout.map());
  }

  private static Host newHost(Context context) {
    Turns turns = Turns.unwatchedOn(context.loop());
    return new Host(
        context,
        TYPES::type,
        turns,
        IdleRelease.after(Duration.ofMinutes(5)),
        MemoryBudget.of(() -> SimCluster.PLENTY_OF_BYTES));
  }

  private void start(Address address, Function<Context, Receiver> logic) {
    Outbox outbox = cluster.network.outbox(address);
    var context =
        new Context(
            node.info,
            address,
            node.loop(),
            address.isHost() ? Courier.ofHost(node.loop(), outbox) : outbox,
            cluster.world.random.split(),
            () -> layout,
            cluster.meters);
    node.mailboxes.put(address.mailbox(), logic.apply(context));
  }

  @Override
  public Collection<NodeInfo> seedsMet() {
    return cluster.seeds();
  }

  @Override
  public int seedCount() {
    return cluster.seeds().size();
  }

  @Override
  public String knownCluster() {
    return givenCluster;
  }

  /** The operator gives the id to a node that has started during the founding. */
  @Override
  public void waitsBecause(String why) {
    givenCluster = why.contains(ClusterIds.ADVICE) ? CLUSTER : givenCluster;
  }

  @Override
  public void found(List<NodeInfo> founders) {
    follow(Planner.firstMap(CLUSTER, founders));
  }

  @Override
  public void adopt(ClusterMap map) {
    boolean isOnlyEdge = !has(Role.HOST) && !has(Role.STORE) && !has(Role.COORDINATOR);
    layout = isOnlyEdge ? cluster.edgesLayoutOf(map) : cluster.layoutOf(map);
    follow(layout.map());
  }

  private void follow(ClusterMap map) {
    if (!has(Role.STORE) && !has(Role.COORDINATOR)) {
      return;
    }
    for (Group group : map.getGroupsList()) {
      if (ReplicaNumbers.of(group).containsKey(node.id())) {
        groups
            .computeIfAbsent(group.getId(), _ -> cluster.group(group))
            .ensure(node, group, machinesFor(group, map));
      } else if (groups.containsKey(group.getId())) {
        groups.remove(group.getId()).remove(node);
      }
    }
  }

  private Machine.Factory machinesFor(Group group, ClusterMap map) {
    return switch (group.getKind()) {
      case MAP -> parts -> new Coordinator(parts, cluster.policy, map);
      case PARTITION -> Partition::new;
      default -> shares.watching(this::newShard);
    };
  }

  private Shard newShard(Machine.Parts parts) {
    return new Shard(
        parts,
        Duration.ofHours(1),
        () -> SimCluster.PLENTY_OF_BYTES,
        (_, _) -> Optional.empty(),
        new MappedGroups(() -> layout));
  }

  @Override
  public void measureShares(SurveyRequest request) {
    shares.measure(request);
  }

  @Override
  public Report.Builder duties() {
    Report.Builder report = Report.newBuilder();
    groups.forEach(
        (id, group) -> {
          if (group.leader() == node) {
            Report.Led.Builder led =
                Report.Led.newBuilder()
                    .setGroup(id)
                    .addAllVoters(group.voters())
                    .setRevision(group.revision());
            report.addLed(shares.addTo(led.build()));
          }
        });
    if (node.mailboxes.get(Address.host(node.id()).mailbox()) instanceof Host host) {
      report.putAllTraffic(host.traffic());
    }
    return report;
  }

  @Override
  public void refuse(String why) {
    cluster.refusals.add(node.id() + ": " + why);
  }
}
