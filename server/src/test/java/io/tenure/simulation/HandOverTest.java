package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Time is simulated here, so this can say how long a call may wait. */
class HandOverTest {
  private static final Weather CALM =
      new Weather(true, Duration.ofMinutes(1), Duration.ofHours(1), 8, 60, 0, false);

  /** Less than a tenancy, less its renewal interval, so none can have been waited out. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void everyHostRestartsInTurn_noWriteFailsOrWaitsForATenancyToRunOut(long seed) {
    var world = new World(seed);
    var cluster = new SimCluster(world, CALM, 2);
    var clients = new Clients(world, cluster, CALM);
    List<Duration> waits = new ArrayList<>();
    world.runFor(5000);

    for (SimNode host : cluster.hosts) {
      world.after(world.nanosBetween(2000, 3000), () -> new Restarts(world, cluster).restart(host));
      for (int count = 0; count < 150; count++) {
        Attempt write = clients.write(world.pick(clients.objects), "", 0, false);
        long sentNanos = world.nowNanos();
        write.onAnswer = () -> waits.add(Duration.ofNanos(world.nowNanos() - sentNanos));
        clients.call(write, world.pick(cluster.edges));
        world.runFor(50);
      }
    }
    world.runFor(3000);

    assertThat(clients.attempts).allMatch(Attempt::succeeded);
    assertThat(waits).allMatch(wait -> wait.compareTo(LONGEST_WAIT) < 0);
    assertThat(cluster.meters.counter("handed over").count()).isEqualTo(cluster.hosts.size());
  }

  @Test
  void restartedHostHasNoTenancyYet_noCallWaitsForIt() {
    var world = new World(1);
    var cluster = new SimCluster(world, CALM);
    var clients = new Clients(world, cluster, CALM);
    SimNode host = cluster.hosts.getFirst();
    SimNode edge = cluster.edges.getFirst();
    Runnable writeToNewNames =
        () -> {
          for (int count = 0; count < 20; count++) {
            clients.call(clients.write("tape/new-" + clients.attempts.size(), "", 0, false), edge);
          }
        };
    host.kill();
    cluster.stores.forEach(store -> cluster.network.cut(host, store));
    writeToNewNames.run();
    world.runFor(5000);
    cluster.network.reset(host, edge);
    host.start();
    world.runFor(500);

    writeToNewNames.run();
    world.runFor(1200);

    assertThat(clients.attempts).allMatch(Attempt::succeeded);
  }
}
