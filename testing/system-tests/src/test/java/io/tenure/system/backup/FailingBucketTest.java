package io.tenure.system.backup;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.totalOf;
import static io.tenure.system.backup.Commands.urlOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** One story of an archive in a bucket that hangs: first briefly, and then for too many changes. */
@Order(3)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FailingBucketTest {
  private static final String PLACE = S3Server.BUCKET + "/history";
  private static final String LARGE_VALUE = "{\"value\": \"%s\"}".formatted("x".repeat(400_000));

  @AutoClose private final S3Server s3 = new S3Server();

  private final Commands tenure =
      new Commands(Clusters.emptyFolder("bucket-commands"), s3.environment(S3Server.SECRET));

  @AutoClose
  private final Cluster cluster =
      Clusters.start(
          "bucket",
          "--archive=" + PLACE,
          "--node-option=--archive-waiting-bytes=1000000",
          "--node-option=--s3-endpoint=" + s3.url(),
          "--jvm-option=-Daws.accessKeyId=tenure",
          "--jvm-option=-Daws.secretAccessKey=" + S3Server.SECRET);

  private final Client edge = cluster.edge("b");
  private final Name counter = new Name("counter", "one");
  private final Map<Long, Instant> momentsByValue = new HashMap<>();

  FailingBucketTest() throws IOException {}

  @Test
  @Order(1)
  void theBucketHangsAndTheLeaderDies_writesGoOnAndTheNextLeaderDeliversThem() {
    assertCanBeHadBack(increment());
    s3.freeze();
    long whileDown = increment();
    awaitStatus("s behind");
    Patience.await("the metric")
        .until(() -> cluster.leaderOf(counter).metric("tenure_archive_lag_seconds") > 10);
    cluster.leaderOf(counter).kill();
    long afterFailover = increment();
    s3.thaw();
    cluster.restartTheDead();
    Patience.await("the archive").until(this::status, it -> !it.contains("archive"));
    assertCanBeHadBack(whileDown);
    assertCanBeHadBack(afterFailover);
  }

  @Test
  @Order(2)
  void moreWaitsThanTheStoresKeep_theGapIsToldAndANewBaseClosesIt() {
    s3.freeze();
    long kept = increment();
    var register = new Name("register", "large");
    for (int i = 0; i < 4; i++) {
      edge.insist(register.post("set", LARGE_VALUE).withKey("" + i).withHome("a")).value();
    }
    long lost = increment();
    awaitStatus("has a gap since");
    assertThat(cluster.leaderOf(counter).metric("tenure_archive_gaps")).isOne();
    s3.thaw();
    awaitStatus("has a gap from");

    assertCanBeHadBack(kept);
    assertThat(
            tenure.fail(
                "restore",
                PLACE,
                "--at=" + momentsByValue.get(lost),
                "--object=counter/one",
                urlOf(cluster)))
        .contains("has a gap from");
    assertThat(totalOf(counter, edge)).isEqualTo(lost);
    assertCanBeHadBack(increment());
    assertThat(tenure.succeed("restore", PLACE, "--verify-only").lines())
        .filteredOn(it -> it.contains("every moment"))
        .hasSize(2);
  }

  @Test
  @Order(3)
  void historyIsOlderThanItsSetting_itIsPrunedAndThePresentStays() throws IOException {
    cluster.kill(cluster.nodes());
    cluster.nodes().forEach(node -> node.restartWith("--archive-keep=10s"));
    cluster.nodes().forEach(Node::awaitReady);
    edge.insist(Call.of("DELETE", new Name("register", "large").adminPath()).withKey("delete"))
        .value();
    long value = increment();
    String before = "--at=" + momentsByValue.get(value - 1);
    Patience.await("the pruning")
        .until(
            () -> {
              try (Program check = tenure.start("restore", PLACE, "--verify-only", before)) {
                return check.awaitExit() == 1 && check.output().contains("before the archive");
              }
            });
    momentsByValue.put(value, Instant.now());
    assertCanBeHadBack(value);
  }

  private long increment() {
    long value =
        edge.insist(add(counter, 1).withKey(Keys.timed()).withHome("a")).value().longValue();
    momentsByValue.put(value, Instant.now());
    return value;
  }

  private void assertCanBeHadBack(long value) {
    Name copy = Name.fresh("counter");
    tenure.succeed(
        "restore",
        PLACE,
        "--at=" + momentsByValue.get(value),
        "--object=counter/one",
        "--as=counter/" + copy.name(),
        urlOf(cluster));
    assertThat(totalOf(copy, edge)).isEqualTo(value);
  }

  private String status() {
    return edge.insist(Call.of("GET", "/v1/admin/status")).value().get("problems").toString();
  }

  private void awaitStatus(String words) {
    Patience.await("status to say: " + words).until(this::status, it -> it.contains(words));
  }
}
