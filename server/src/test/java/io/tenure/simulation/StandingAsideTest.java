package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cluster.Context;
import io.tenure.host.Host;
import io.tenure.host.HostDispatcher;
import io.tenure.host.lease.Lateness;
import io.tenure.host.lease.Respite;
import io.tenure.wire.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host that object code has impaired gives way to others, but serves if there are none. */
class StandingAsideTest {
  private static final Weather CALM =
      new Weather(true, Duration.ofMinutes(1), Duration.ofHours(1), 8, 60, 0, false);

  private World world;
  private SimCluster cluster;
  private Clients clients;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void hostsStandAsideAndComeBack_everyWriteSucceedsOnTheBestHosts(long seed) {
    world = new World(seed);
    cluster = new SimCluster(world, CALM, 2);
    clients = new Clients(world, cluster, CALM);
    world.runFor(5000);
    SimNode first = cluster.hosts.getFirst();
    assertThat(hostsThatServe("usual")).contains(first);

    standAside(List.of(first), true);
    // Each edge learns of it from its next answer.
    hostsThatServe("learning");
    assertThat(hostsThatServe("others")).doesNotContain(first);
    // The edges' hints for these still name it.
    hostsThatServe("usual");
    assertThat(hostsThatServe("usual")).doesNotContain(first);

    standAside(cluster.hosts, true);
    hostsThatServe("usual");
    assertThat(hostsThatServe("none")).isNotEmpty();

    standAside(cluster.hosts, false);
    assertThat(hostsThatServe("again")).contains(first);
    assertThat(clients.attempts).allMatch(Attempt::succeeded);
    assertThat(clients.attempts)
        .filteredOn(attempt -> attempt.object.startsWith("tape/again"))
        .hasSize(80)
        .allMatch(attempt -> attempt.result.owner().equals(rightfulOwnerOf(attempt.object)));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void starvedHostStandsAsideUnderWrites_noneIsLostAndItsObjectsReturnLater(long seed) {
    world = new World(seed);
    cluster = new SimCluster(world, CALM, 2);
    clients = new Clients(world, cluster, CALM);
    world.runFor(5000);
    SimNode first = cluster.hosts.getFirst();
    assertThat(hostsThatServe("usual")).contains(first);

    for (int i = 0; i < 40; i++) {
      clients.call(clients.write("tape/usual" + i, "", 0, false), cluster.edges.getFirst());
    }
    world.runFor(10);
    loopsOf(first).forEach(host -> host.setRespite(true));
    hostsThatServe("usual");
    assertThat(hostsThatServe("usual")).doesNotContain(first);

    loopsOf(first).forEach(host -> host.setRespite(false));
    assertThat(hostsThatServe("usual")).contains(first);
    assertThat(clients.attempts).allMatch(Attempt::succeeded);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void hostIsPausedAgainAndAgainButKeepsItsTenancies_itsObjectsLeaveWithinSeconds(long seed) {
    world = new World(seed);
    cluster = new SimCluster(world, CALM, 2);
    clients = new Clients(world, cluster, CALM);
    cluster.network.hasHiccups = false;
    cluster.fixedTurnNanos = 1;
    SimNode first = cluster.hosts.getFirst();
    List<String> changes = new ArrayList<>();
    cluster.hosts.forEach(node -> watchLateness(node, changes));
    world.runFor(5000);
    assertThat(hostsThatServe("usual")).contains(first);

    for (int pause = 0; pause < 40; pause++) {
      if (pause == 16) {
        assertThat(clients.attempts).allMatch(it -> it.result == null || it.succeeded());
        clients.attempts.clear();
      }
      first.freeze();
      for (int i = 0; i < 40; i++) {
        clients.call(clients.write("tape/usual" + i, "", 0, false), cluster.edges.getFirst());
        world.runFor(12);
      }
      first.thaw();
      world.runFor(20);
    }
    world.runFor(1000);

    assertThat(changes).containsExactly(first.id());
    assertThat(clients.attempts).allMatch(Attempt::succeeded);
    assertThat(clients.attempts).noneMatch(it -> it.result.owner().equals(first.id()));
    world.runFor(10_000);
    assertThat(hostsThatServe("usual")).contains(first);
    assertThat(changes).containsExactly(first.id(), first.id());
  }

  /** Its probe is absent for as long as its timer is late. */
  private void watchLateness(SimNode node, List<String> changes) {
    Context context = cluster.context(node, Address.respite(node.id()));
    List<Host> loops = loopsOf(node);
    var lateness =
        new Lateness(context, () -> loops.stream().mapToLong(Host::waitNanos).max().orElseThrow());
    loops.forEach(host -> host.watchProcess(lateness::worstNanos, () -> 100));
    long probeNanos = Duration.ofMillis(100).toNanos();
    Respite.Probe probe =
        then -> {
          long begunNanos = context.nanoTime();
          Runnable end =
              () -> {
                double ranPart = (double) probeNanos / (context.nanoTime() - begunNanos);
                then.accept(new Respite.Reading(1 - ranPart, ranPart, 1));
              };
          context.loop().after(probeNanos, end);
        };
    Consumer<Boolean> onChange =
        standsAside -> {
          changes.add(node.id());
          loops.forEach(host -> host.setRespite(standsAside));
        };
    node.mailboxes.put(
        context.address().mailbox(), new Respite(context, lateness, probe, onChange));
  }

  /** The edges race for each new name, so its region is a matter of chance. */
  private String rightfulOwnerOf(String object) {
    return cluster.layout.crew(cluster.homeOf(object)).ownerOf(object).orElseThrow();
  }

  private void standAside(List<SimNode> nodes, boolean standsAside) {
    nodes.forEach(node -> loopsOf(node).forEach(host -> host.standAside(standsAside)));
    world.runFor(1000);
  }

  /** Writes to some objects through every edge, and sees whose traffic shows it. */
  private Set<SimNode> hostsThatServe(String prefix) {
    world.runFor(11_000);
    for (int i = 0; i < 40; i++) {
      for (SimNode edge : cluster.edges) {
        clients.call(clients.write("tape/" + prefix + i, "", 0, false), edge);
        world.runFor(20);
      }
    }
    Set<SimNode> serving = new HashSet<>();
    for (int second = 0; second < 6; second++) {
      world.runFor(1000);
      cluster.hosts.stream()
          .filter(node -> loopsOf(node).stream().anyMatch(host -> !host.traffic().isEmpty()))
          .forEach(serving::add);
    }
    return serving;
  }

  private static List<Host> loopsOf(SimNode node) {
    var dispatcher = (HostDispatcher) node.mailboxes.get(Address.host(node.id()).mailbox());
    return dispatcher.hosts().stream().map(Host.class::cast).toList();
  }
}
