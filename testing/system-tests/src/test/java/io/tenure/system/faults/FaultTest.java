package io.tenure.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Increments;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;

/** Tests that take turns at harming one cluster, which is made whole again before each. */
abstract class FaultTest {
  static final Duration PROMISED_RECOVERY = Duration.ofSeconds(10);

  @AutoClose final Cluster cluster;

  FaultTest(Cluster cluster) {
    this.cluster = cluster;
  }

  @BeforeEach
  void heal() {
    cluster.restartTheDead();
    cluster.awaitLeadersAtHome();
  }

  /** Starts load on a new counter at home in region a, and returns once that is under way. */
  Increments incrementsThrough(String... regions) {
    var increments = new Increments("a", Stream.of(regions).map(cluster::edge).toList(), 2);
    increments.awaitMore(20);
    return increments;
  }

  /** P5: a write sent after the fault is acknowledged within 10 s of it. Returns its reply. */
  Reply assertRecovers(Runnable fault, Supplier<Reply> write) {
    long startNanos = System.nanoTime();
    fault.run();
    Reply reply = write.get();
    Duration outage = Duration.ofNanos(System.nanoTime() - startNanos);
    System.out.printf(
        "%s: served again after %d ms%n", getClass().getSimpleName(), outage.toMillis());
    assertThat(reply.isOk()).as("%s", reply).isTrue();
    assertThat(outage).isLessThanOrEqualTo(PROMISED_RECOVERY);
    return reply;
  }

  /** P5 for every writer and every edge, and also while the victim comes back. */
  void assertEachAppliedOnceAndInTime(Increments increments) {
    increments.finishAndAssertEachAppliedOnce();
    Duration wait = increments.longestWait();
    System.out.printf(
        "%s: the longest wait was %d ms%n", getClass().getSimpleName(), wait.toMillis());
    assertThat(wait).isLessThanOrEqualTo(PROMISED_RECOVERY);
  }

  /** The object is in use throughout, so it has to be sent home, not merely found idle. */
  void assertLeadershipAndObjectGoHome(Name object) {
    cluster.restartTheDead();
    cluster.awaitLeadersAtHome();
    assertObjectGoesHome(object);
  }

  void assertObjectGoesHome(Name object) {
    Patience.await(object + " back at home")
        .until(
            () -> cluster.admin().placementOf(object),
            placement ->
                placement
                    .owner()
                    .filter(id -> cluster.node(id).region().equals(placement.home()))
                    .isPresent());
  }
}
