package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.tenure.security.certificates.NodeIdentity;
import io.tenure.security.peers.MessageRules;
import io.tenure.wire.Address;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Echo;
import io.tenure.wire.MapOffered;
import io.tenure.wire.MapWanted;
import io.tenure.wire.NodeAddresses;
import io.tenure.wire.Question;
import io.tenure.wire.Report;
import io.tenure.wire.ReportWanted;
import io.tenure.wire.Reports;
import io.tenure.wire.Role;
import io.tenure.wire.Wish;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Messages that an edge or a host may send, and that decode but make no sense. On a real node any
 * exception ends the process. For a longer search, give {@code -Dforgeries=SEEDS}.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ForgedMessagesTest {
  private static final int SEEDS = Integer.getInteger("forgeries", 60);

  static LongStream seeds() {
    return LongStream.rangeClosed(1, SEEDS);
  }

  static LongStream fewerSeeds() {
    return LongStream.rangeClosed(1, SEEDS / 10);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void toStoresHostsAndEdges_noOtherNodeThrowsAndAllServeAfterARestart(long seed) {
    ForgeryStorm.run(seed);
  }

  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void toCoordinatorsAndMembers_noNodeThrowsAndTheMapStaysSound(long seed) {
    var cluster = new ScaleCluster(seed, 15, Duration.ofMinutes(5));
    World world = cluster.world;
    cluster.form();
    var mutator = new Mutator(world, List.copyOf(cluster.network.nodes.keySet()));
    List<SimNode> forgers =
        List.of(cluster.alive(Role.EDGE).getFirst().node, cluster.alive(Role.HOST).getFirst().node);
    // Their own reports would replace the forged ones.
    forgers.forEach(SimNode::freeze);

    for (int step = 0; step < 600; step++) {
      SimNode forger = world.pick(forgers);
      Message forged = mutator.mutate(modelFor(forger, cluster));
      SimNode node = world.chance(0.5) ? cluster.coordinators().leader() : anyNode(cluster);
      // An edge or a host would answer with a map that is dropped, which this network forbids.
      boolean isInVain = forged instanceof MapWanted && !node.id().matches(".*(store|coord).*");
      if (!isInVain && MessageRules.permits(NodeIdentity.of(forger.info), forged)) {
        for (int mailbox : node.mailboxes.keySet()) {
          var to = new Address(node.id(), mailbox);
          cluster.network.outbox(Address.member(forger.id())).send(to, forged);
        }
      }
      world.runFor(100);
      assertSound(cluster.newest().map(), cluster.regions);
    }
  }

  private static SimNode anyNode(ScaleCluster cluster) {
    return cluster.world.pick(cluster.processes).node;
  }

  private static Message modelFor(SimNode forger, ScaleCluster cluster) {
    Report.Builder report = Report.newBuilder().setNode(forger.info);
    report.setMapVersion(cluster.newest().map().getVersion()).putTraffic(7, 100);
    report.addDistancesBuilder().setFromRegion(forger.info.getRegion()).setToRegion("c");
    Reports reports = Reports.newBuilder().addReports(report).build();
    Wish.Builder wish = Wish.newBuilder().setNode(anyNode(cluster).id());
    return cluster.world.chance(0.6)
        ? reports
        : cluster.world.pick(
            List.of(
                Question.newBuilder().setWish(wish).build(),
                Echo.newBuilder().setReturning(true).build(),
                MapWanted.getDefaultInstance(),
                MapOffered.newBuilder().setNode(forger.info).build(),
                ReportWanted.newBuilder().setIsForOperator(true).build()));
  }

  private static void assertSound(ClusterMap map, List<String> regions) {
    assertThat(map.getNodesList())
        .allMatch(node -> NodeAddresses.isWellFormed(node.getAddress()))
        .allSatisfy(node -> assertThat(node.getRolesList()).doesNotHaveDuplicates());
    assertThat(map.getDistancesList())
        .allMatch(it -> regions.containsAll(List.of(it.getFromRegion(), it.getToRegion())));
  }
}
