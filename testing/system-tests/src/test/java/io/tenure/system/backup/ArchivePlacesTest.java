package io.tenure.system.backup;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.totalOf;
import static io.tenure.system.backup.Commands.urlOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import io.tenure.system.Clusters;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** A jurisdiction's history lies in a place of its own. */
@Order(3)
class ArchivePlacesTest {
  private final Path work = Clusters.emptyFolder("archive-places-commands");
  private final Commands tenure = new Commands(work, List.of());
  @AutoClose private final Cluster cluster = Clusters.start("archive-places");
  private final Client edge = cluster.edge("a");
  private final Path archive = cluster.folder().resolve("archive");
  private final String placeOfEu = "--place-of=eu=" + cluster.folder().resolve("archive-of/eu");
  private final Name inside = new Name("counter", "eu/one");
  private final Name outside = new Name("counter", "us/one");

  @Test
  void anObjectIsBroughtInside_itsHistoryBeginsThere_andOnlyThatPlaceAndFeedHaveIt()
      throws IOException {
    String first = addToBoth();
    tenure.succeed("export", archive, work.resolve("before"), "--at=" + first);
    var copy = new States(work.resolve("before"));
    addToBoth();
    tenure.succeed(
        "jurisdiction", "add", "eu", "--regions=a,b,c", "--prefix=eu/", "--url=" + edge.url());
    String second = addToBoth();
    addToBoth();

    tenure.succeed("export", archive, work.resolve("general"), "--at=" + second);
    assertThat(new States(work.resolve("general")).values).containsOnlyKeys("counter/us/one");
    String changes = tenure.succeed("changes", "--after=" + copy.cursor, "--once", urlOf(cluster));
    assertThat(changes.lines().filter(it -> it.contains("\"withheld\":\"eu\"")))
        .as("the commit that no feed has any more")
        .singleElement(STRING)
        .contains("counter/eu/one");
    changes
        .lines()
        .filter(it -> it.startsWith("{\"object\""))
        .forEach(it -> copy.apply(States.parse(it)));
    assertThat(copy.values).as("a copy that follows the feed").containsOnlyKeys("counter/us/one");
    assertThat(
            tenure.succeed(
                "changes", "--jurisdiction=eu", "--after=" + second, "--once", urlOf(cluster)))
        .containsOnlyOnce("counter/eu/one")
        .doesNotContain("counter/us/one");
    assertThat(
            tenure.fail(
                "restore",
                archive,
                placeOfEu,
                "--at=" + first,
                "--object=counter/eu/one",
                urlOf(cluster)))
        .contains("has gone into a jurisdiction");

    tenure.succeed(
        "restore", archive, placeOfEu, "--at=" + second, "--type=counter", urlOf(cluster));
    assertThat(List.of(totalOf(inside, edge), totalOf(outside, edge))).containsOnly(3L);
  }

  private String addToBoth() {
    List.of(inside, outside).forEach(it -> edge.insist(add(it, 1).withKey(Keys.timed())).value());
    return Instant.now().toString();
  }
}
