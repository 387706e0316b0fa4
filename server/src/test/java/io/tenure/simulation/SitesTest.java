package io.tenure.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Layout;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.wire.Question;
import io.tenure.wire.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Edges in places of their own, beside five regions that each have an edge, a host and a store. */
class SitesTest {
  private final ScaleCluster cluster =
      new ScaleCluster(1, List.of(List.of(Role.EDGE), List.of(Role.HOST), List.of(Role.STORE)));
  private final World world = cluster.world;
  private int marks;

  @BeforeEach
  void form() {
    cluster.startAllAtOnce();
    world.runFor(30_000);
    cluster.settle();
  }

  @Test
  void itsNearestRegionIsSlowAsASiteJoins_theWrongOrderIsSoonCorrected() {
    slowDown(region -> region.equals("c"));
    ScaleProcess site = startSite("c", 5, 0);
    world.runFor(30_000);
    assertThat(homeOfNewName(site)).isEqualTo("d");

    slowDown(_ -> false);
    world.runFor(8000);

    assertThat(regionsNear(site)).containsExactly("c", "d", "a", "b", "e");
    assertThat(homeOfNewName(site)).isEqualTo("c");
  }

  @Test
  void theWayToItsNearestRegionGetsLonger_aSiteTurnsAwayOnlyIfThatLasts() {
    ScaleProcess site = startSite("c", 5, 0);
    world.runFor(30_000);

    slowDown(region -> region.equals("c"));
    world.runFor(30_000);
    assertThat(regionsNear(site)).startsWith("c");
    world.runFor(50_000);

    assertThat(regionsNear(site)).startsWith("d");
  }

  @Test
  void aRegionIsOutOfANewSitesReach_itComesLastUntilItAnswers() {
    String id = addSite("c", 5, 0).node.id();
    ScaleProcess site = cluster.processes.getLast();
    cluster.network.drops = (from, to) -> from.equals(id) && to.startsWith("c-");
    site.node.start();
    world.runFor(20_000);
    assertThat(regionsNear(site)).containsExactly("d", "a", "b", "e", "c");

    cluster.network.drops = (_, _) -> false;
    world.runFor(15_000);

    assertThat(regionsNear(site)).startsWith("c");
  }

  @Test
  void anObjectIsCalledOnlyFromASite_itsHomeFollowsThoughAnotherSiteIsSilent() {
    ScaleProcess site = startSite("c", 20, 0);
    ScaleProcess silent = startSite("a", 20, 1);
    world.runFor(10_000);
    silent.node.kill();
    assertThat(regionOf(write(cluster.alive(Role.EDGE).getFirst(), "tape/x"))).isEqualTo("a");

    for (int i = 0; i < 160; i++) {
      send(site, "tape/x", new ArrayList<>());
      world.runFor(250);
    }

    assertThat(regionOf(write(site, "tape/x"))).isEqualTo("c");
  }

  @Test
  void aSiteHasNoHint_itGuessesItsNearestRegionInsteadOfAskingTheDirectory() {
    ScaleProcess site = startSite("a", 20, 0);
    world.runFor(10_000);
    write(cluster.alive(Role.EDGE).getFirst(), "tape/x");
    List<Question> asked = new ArrayList<>();
    cluster.network.omits =
        (from, message) -> {
          if (from.equals(site.node.id()) && message instanceof Question question) {
            asked.add(question);
          }
          return false;
        };

    write(site, "tape/x");

    assertThat(asked).noneMatch(Question::hasFindHome);
  }

  @Test
  void threeHundredSites_addLittleToTheMap_meetNoOther_andRestartWithoutChangingIt() {
    int distances = cluster.newest().map().getDistancesCount();
    List<ScaleProcess> sites =
        IntStream.range(0, 300)
            .mapToObj(i -> addSite(cluster.regions.get(i % 5), 2 + i % 39, i))
            .toList();
    sites.forEach(site -> world.after(world.nanosBetween(0, 2000), site.node::start));
    world.runFor(20_000);
    Layout joined = cluster.newest();

    sites.forEach(site -> site.node.kill());
    world.runFor(1000);
    sites.forEach(site -> site.node.start());
    world.runFor(30_000);

    assertThat(cluster.newest()).isSameAs(joined);
    assertThat(joined.map().getDistancesCount()).isEqualTo(distances);
    assertThat(joined.map().getSerializedSize()).isLessThan(40_000);
    var links = cluster.network.links(joined);
    for (ScaleProcess site : sites) {
      String place = site.node.info.getRegion();
      assertThat(joined.regionServing(place)).isEqualTo(place.substring(0, 1));
      Set<String> peers = links.get(site.node.id());
      assertThat(peers).noneMatch(peer -> joined.isSite(joined.regionOf(peer)));
    }
    System.out.println("The map with 300 sites: " + joined.map().getSerializedSize() + " bytes");
  }

  private ScaleProcess addSite(String region, int millis, int number) {
    return cluster.add(ScaleNetwork.site(region, millis, number), List.of(Role.EDGE));
  }

  private ScaleProcess startSite(String region, int millis, int number) {
    ScaleProcess site = addSite(region, millis, number);
    site.node.start();
    return site;
  }

  private void slowDown(Predicate<String> regions) {
    cluster.network.holdup =
        (receiver, _) -> regions.test(receiver.info.getRegion()) ? MILLISECONDS.toNanos(200) : 0;
  }

  private List<String> regionsNear(ScaleProcess site) {
    return site.layout.regionsNear(site.node.info.getRegion());
  }

  private String homeOfNewName(ScaleProcess edge) {
    return regionOf(write(edge, "tape/new" + marks));
  }

  private String regionOf(Result result) {
    return cluster.newest().regionOf(result.owner());
  }

  private Result write(ScaleProcess edge, String object) {
    List<Result> results = new ArrayList<>();
    send(edge, object, results);
    world.runFor(5000);
    assertThat(results).map(Result::code).containsExactly(Code.OK);
    return results.getFirst();
  }

  private void send(ScaleProcess edge, String object, List<Result> results) {
    String json = "{\"mark\":%d,\"padBytes\":0,\"refuse\":false}".formatted(++marks);
    var write =
        new Invocation(object, "append", ByteString.copyFromUtf8(json), false, "", "", false);
    edge.node.loop().execute(() -> edge.lane().call(new Client(), write, results::add));
  }
}
