package io.tenure.simulation;

import java.util.ArrayList;
import java.util.List;

/**
 * Injects faults, which overlap freely and end by themselves, until it is told to mend them all.
 */
final class Nemesis {
  private final World world;
  private final SimCluster cluster;
  private final List<SimNode> nodes;
  private final List<Runnable> outstanding = new ArrayList<>();
  private boolean stopped;
  private boolean faultsLast;

  Nemesis(World world, SimCluster cluster) {
    this.world = world;
    this.cluster = cluster;
    this.nodes = List.copyOf(cluster.network.nodes.values());
  }

  void strikeEvery(int millis) {
    world.after(
        world.nanosBetween(0, 2L * millis),
        () -> {
          if (!stopped) {
            strike();
            strikeEvery(millis);
          }
        });
  }

  /** Faults come only for so long, and none ends by itself, so that recovery has to do without. */
  void leaveFaultsAfter(int millis) {
    faultsLast = true;
    world.after(millis * 1_000_000L, () -> stopped = true);
  }

  boolean hasFaultsOutstanding() {
    return !outstanding.isEmpty();
  }

  void mendAll() {
    stopped = true;
    List.copyOf(outstanding).forEach(this::mend);
  }

  private void strike() {
    world.faultBegins();
    SimNode node =
        cluster.hasSites() && world.chance(0.4)
            ? world.pick(cluster.gateways)
            : world.pick(world.chance(0.5) ? cluster.hosts : nodes);
    SimNode other = world.pick(nodes);
    List<SimNode> region =
        nodes.stream().filter(each -> each.info.getRegion().equals(node.info.getRegion())).toList();
    switch (world.random.nextInt(11)) {
      case 0 -> inject("kill " + node.id(), kill(List.of(node)));
      case 1 -> inject("kill the region of " + node.id(), kill(world.chance(0.8) ? region : nodes));
      case 2, 3 -> {
        node.freeze();
        inject("freeze " + node.id(), node::thaw);
      }
      case 4 -> inject("isolate " + node.id(), cut(List.of(node), nodes));
      case 5 -> inject("isolate the region of " + node.id(), cut(region, nodes));
      case 6 -> {
        if (cluster.gateways.contains(node)) {
          inject("cut " + node.id() + " from the hosts", cut(List.of(node), cluster.hosts));
        } else {
          inject("cut " + node.id() + " from the stores", cut(List.of(node), cluster.stores));
        }
      }
      case 7 -> inject("cut " + node.id() + " from the edges", cut(List.of(node), cluster.edges));
      case 8 -> {
        world.note("reset the links of " + node.id());
        nodes.stream()
            .filter(_ -> world.chance(0.7))
            .forEach(each -> cluster.network.reset(node, each));
      }
      case 9 -> world.pick(cluster.groups).elect();
      default -> {
        other.setWallError(world.pick(List.of(-86_400_000L, -5000L, 5000L, 86_400_000L)));
        inject("jump the wall clock of " + other.id(), () -> other.setWallError(0));
      }
    }
  }

  /** Sometimes peers hear of the death at once, and sometimes only when the node is back. */
  private Runnable kill(List<SimNode> victims) {
    victims.forEach(SimNode::kill);
    Runnable resetLinks =
        () -> victims.forEach(victim -> nodes.forEach(peer -> cluster.network.reset(victim, peer)));
    if (world.chance(0.5)) {
      resetLinks.run();
    }
    return () -> {
      resetLinks.run();
      victims.forEach(SimNode::start);
    };
  }

  private Runnable cut(List<SimNode> side, List<SimNode> others) {
    int directions = world.pick(List.of(1, 2, 3, 3));
    boolean resetsAtEnd = world.chance(0.5);
    List<List<SimNode>> wires = new ArrayList<>();
    for (SimNode one : side) {
      for (SimNode other : others) {
        if (!side.contains(other) && (directions & 1) != 0) {
          wires.add(List.of(one, other));
        }
        if (!side.contains(other) && (directions & 2) != 0) {
          wires.add(List.of(other, one));
        }
      }
    }
    wires.forEach(wire -> cluster.network.cut(wire.getFirst(), wire.getLast()));
    return () -> {
      for (List<SimNode> wire : wires) {
        if (resetsAtEnd) {
          cluster.network.reset(wire.getFirst(), wire.getLast());
        }
        cluster.network.mend(wire.getFirst(), wire.getLast());
      }
    };
  }

  private void inject(String what, Runnable undo) {
    world.note(what);
    Runnable mending =
        () -> {
          world.note("undo: " + what);
          undo.run();
        };
    outstanding.add(mending);
    if (faultsLast) {
      return;
    }
    // Often for about as long as a tenancy, where the races are.
    long nanos =
        world.chance(0.4) ? world.nanosBetween(1900, 3200) : world.nanosBetween(10, 12_000);
    world.after(nanos, () -> mend(mending));
  }

  private void mend(Runnable mending) {
    if (outstanding.remove(mending)) {
      mending.run();
    }
  }
}
