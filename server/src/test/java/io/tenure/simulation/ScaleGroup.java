package io.tenure.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.tenure.group.Log;
import io.tenure.group.Machine;
import io.tenure.kv.MemoryTable;
import io.tenure.wire.Address;
import io.tenure.wire.Group;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A log on its best behaviour, whose replicas come and go as the map says. {@link SimGroup} has the
 * bad behaviour. Its own traffic is not metered: that depends on the group, not on the cluster.
 */
final class ScaleGroup {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(200);
  private static final long ELECTION_NANOS = MILLISECONDS.toNanos(1500);

  private record Replica(MemoryTable table, Machine machine) {}

  private final World world;
  private final ScaleNetwork network;
  private final List<ByteString> log = new ArrayList<>();
  private final Map<SimNode, Replica> replicas = new LinkedHashMap<>();
  private Group group;
  private List<SimNode> voters = List.of();
  private SimNode leader;
  private SimNode standIn;
  private boolean isHandingOver;
  private long term;
  private long electionNanos;
  private long loggedBytes;

  ScaleGroup(World world, ScaleNetwork network, Group group) {
    this.world = world;
    this.network = network;
    this.group = group;
    world.after(world.nanosBetween(0, 200), this::tick);
  }

  SimNode leader() {
    return leader;
  }

  List<String> voters() {
    return voters.stream().map(SimNode::id).toList();
  }

  long revision() {
    return group.getRevision();
  }

  long loggedBytes() {
    return loggedBytes;
  }

  void ensure(SimNode node, Group placed, Machine.Factory machines) {
    if (placed.getRevision() >= group.getRevision()) {
      group = placed;
    }
    Address address = Address.replica(node.id(), group.getId());
    if (!node.mailboxes.containsKey(address.mailbox())) {
      var table = new MemoryTable();
      var parts =
          new Machine.Parts(
              group.getId(), node.id(), table, logOf(node), node.loop(), network.outbox(address));
      replicas.put(node, new Replica(table, machines.create(parts)));
      node.mailboxes.put(address.mailbox(), replicas.get(node).machine());
      if (leader != null) {
        announceTo(node);
      }
    }
  }

  private Log logOf(SimNode node) {
    return new Log() {
      @Override
      public void propose(ByteString entry) {
        ScaleGroup.this.propose(node, entry);
      }

      @Override
      public void nameStandIn(String id) {
        if (node == leader && network.nodes.get(id) != standIn) {
          standIn = network.nodes.get(id);
          world.after(0, ScaleGroup.this::handOverToStandIn);
        }
      }
    };
  }

  /** The word to stand, a vote and the first commit take two and a half round trips. */
  private void handOverToStandIn() {
    if (standIn != null && standIn != leader && best() == standIn) {
      long gapNanos = 5 * ScaleNetwork.oneWayNanos(leader, standIn);
      long ofTerm = term++;
      catchUp(leader, machine -> machine.leaderChanged("", ofTerm));
      isHandingOver = true;
      world.after(
          gapNanos,
          () -> {
            isHandingOver = false;
            lead(best());
          });
    }
  }

  void remove(SimNode node) {
    if (!voters.contains(node) && replicas.remove(node) != null) {
      node.mailboxes.remove(Address.replica(node.id(), group.getId()).mailbox());
    }
  }

  private void tick() {
    world.after(TICK_NANOS, this::tick);
    List<SimNode> wanted = group.getMembersList().stream().map(network.nodes::get).toList();
    if (replicas.keySet().containsAll(wanted) && (voters.isEmpty() || canLead(leader))) {
      voters = wanted;
    }
    if (isHandingOver || (leader != null && !canLead(leader) && world.nowNanos() < electionNanos)) {
      return;
    }
    electionNanos = world.nowNanos() + ELECTION_NANOS;
    if (best() != leader) {
      lead(best());
    }
  }

  private SimNode best() {
    return Stream.of(
            voters.stream().limit(1), voters.stream().filter(it -> it == standIn), voters.stream())
        .flatMap(some -> some)
        .filter(this::canLead)
        .findFirst()
        .orElse(leader);
  }

  private void lead(SimNode next) {
    leader = next;
    term++;
    replicas.keySet().forEach(this::announceTo);
  }

  private void announceTo(SimNode node) {
    String id = leader.id();
    long ofTerm = term;
    catchUp(
        node,
        machine -> {
          // News of a nearer leader may have overtaken this.
          if (term == ofTerm) {
            machine.leaderChanged(id, ofTerm);
          }
        });
  }

  private void propose(SimNode from, ByteString entry) {
    long ofTerm = term;
    if (from != leader || isHandingOver || !canLead(from)) {
      return;
    }
    long oneWayNanos =
        voters.stream()
            .filter(voter -> voter != from && voter.isRunning())
            .mapToLong(voter -> ScaleNetwork.oneWayNanos(from, voter))
            .min()
            .orElseThrow();
    from.loop()
        .after(
            2 * oneWayNanos,
            () -> {
              if (term == ofTerm) {
                log.add(entry);
                loggedBytes += entry.size();
                replicas.keySet().forEach(node -> catchUp(node, _ -> {}));
              }
            });
  }

  private void catchUp(SimNode node, Consumer<Machine> then) {
    if (!node.isAlive()) {
      return;
    }
    Replica replica = replicas.get(node);
    int count = log.size();
    node.loop()
        .after(
            node == leader ? 0 : ScaleNetwork.oneWayNanos(leader, node),
            () -> {
              for (int i = (int) replica.table().appliedIndex(); i < count; i++) {
                replica.machine().apply(i + 1, log.get(i));
              }
              then.accept(replica.machine());
            });
  }

  private boolean canLead(SimNode node) {
    return node != null
        && node.isRunning()
        && voters.stream().filter(SimNode::isRunning).count() >= 2;
  }
}
