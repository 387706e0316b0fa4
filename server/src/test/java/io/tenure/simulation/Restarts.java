package io.tenure.simulation;

import io.tenure.host.Host;
import io.tenure.host.HostDispatcher;
import io.tenure.loop.Loop;
import io.tenure.wire.Address;
import java.util.List;

/** Restarts hosts as SIGTERM does: each hands over, ends once it has or at a limit, and returns. */
final class Restarts {
  private static final int LIMIT_MILLIS = 5000;
  private static final int POLL_MILLIS = 20;

  private final World world;
  private final SimCluster cluster;

  Restarts(World world, SimCluster cluster) {
    this.world = world;
    this.cluster = cluster;
  }

  /** They overlap with each other, and with whatever else befalls the cluster. */
  void scatterOver(int millis) {
    for (int count = 0; count < 6; count++) {
      SimNode host = world.pick(cluster.hosts);
      world.after(world.nanosBetween(0, millis - LIMIT_MILLIS - 2000), () -> restart(host));
    }
  }

  void restart(SimNode node) {
    if (!node.isAlive()) {
      return;
    }
    world.faultBegins();
    world.note("stop " + node.id());
    var switchboard = (HostDispatcher) node.mailboxes.get(Address.host(node.id()).mailbox());
    List<Host> loops = switchboard.hosts().stream().map(Host.class::cast).toList();
    loops.forEach(host -> node.loop().execute(host::leave));
    awaitEnd(node, node.loop(), loops, 0);
  }

  private void awaitEnd(SimNode node, Loop process, List<Host> loops, int waitedMillis) {
    if (!process.equals(node.loop())) {
      return;
    }
    boolean hasLeft = loops.stream().allMatch(Host::hasLeft);
    if (hasLeft || waitedMillis >= LIMIT_MILLIS) {
      cluster.meters.counter(hasLeft ? "handed over" : "stopped at the limit").increment();
      world.note("end " + node.id());
      node.kill();
      resetLinks(node);
      world.after(
          world.nanosBetween(10, 2000),
          () -> {
            resetLinks(node);
            node.start();
          });
    } else {
      world.after(
          POLL_MILLIS * 1_000_000L,
          () -> awaitEnd(node, process, loops, waitedMillis + POLL_MILLIS));
    }
  }

  private void resetLinks(SimNode node) {
    cluster.network.nodes.values().forEach(peer -> cluster.network.reset(node, peer));
  }
}
