package io.tenure.simulation;

import java.time.Duration;

/**
 * One seed of a failover in which two hosts claim the lost objects at once. Their names lie in two
 * shares, so an heir runs turns ahead of its claims while its rival's claims are on their way. A
 * {@link Simulation} brings that race about in only one of some hundred seeds.
 */
public final class ShareRace {
  private static final int RACE_MILLIS = 400;

  private final World world;
  private final SimCluster cluster;
  private final Clients clients;
  private final SimNode edge;

  private ShareRace(long seed) {
    world = new World(seed);
    var weather = new Weather(true, Duration.ofMinutes(1), Duration.ofHours(1), 1, 1, 1, false);
    cluster = new SimCluster(world, weather);
    clients = new Clients(world, cluster, weather);
    edge = cluster.edges.getFirst();
    clients.useNamesOfTwoShares();
  }

  /**
   * Returns how many objects were inherited. Throws an AssertionError that starts with "P0" if a
   * host acts without its lease.
   */
  public static double run(long seed) {
    return new ShareRace(seed).play();
  }

  private double play() {
    world.runFor(3000);
    clients.objects.forEach(this::write);
    world.runFor(3000);
    // The heirs are far from the leader, so a rival's claim can commit while an answer travels.
    cluster.hosts.subList(0, 2).forEach(SimNode::kill);
    world.runFor(3000);
    for (String object : clients.objects) {
      for (SimNode host : cluster.hosts.subList(2, 4)) {
        world.after(world.nanosBetween(0, RACE_MILLIS), () -> cluster.readAt(object, edge, host));
      }
    }
    world.runFor(3000);
    return cluster.meters.counter("tenure.host.claims.inherited").count();
  }

  private void write(String object) {
    clients.call(clients.write(object, "", 0, false), edge);
  }
}
