package io.tenure.system.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.TestJars;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/**
 * The clocks are close enough for each leader to go by its own, and far apart for a transaction.
 */
@Order(3)
class WrongClocksTest {
  private static final String SHIM =
      """
      #define _GNU_SOURCE
      #include <dlfcn.h>
      #include <time.h>
      int clock_gettime(clockid_t clock, struct timespec *now) {
        static int (*real)(clockid_t, struct timespec *);
        if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
        int result = real(clock, now);
        if (clock == CLOCK_REALTIME) {
          long nanos = now->tv_sec * 1000000000L + now->tv_nsec + MILLIS * 1000000L;
          *now = (struct timespec) {nanos / 1000000000L, nanos % 1000000000L};
        }
        return result;
      }
      """;

  private final Path work = Clusters.emptyFolder("wrong-clocks-commands");
  private final Commands tenure = new Commands(work, List.of());
  private final Path app = TestJars.write(work.resolve("app.jar"), Map.of(), Purse.class);

  @AutoClose
  private final Cluster cluster =
      Clusters.start(
          "wrong-clocks", "--app=" + app, "--app=examples/quillroom/target/quillroom.jar");

  WrongClocksTest() throws IOException {}

  @Test
  void regionsClocksDisagree_everyMomentHasWholeTransactions_andMovedObjectsOnlyGoForward()
      throws IOException {
    cluster.kill(cluster.nodes());
    restartShifted(cluster.node("a-node-1"), -400);
    restartShifted(cluster.node("b-node-1"), 400);
    cluster.restartTheDead();
    List<Instant> moments = new ArrayList<>();
    try (var run = new RecordedRun(cluster.edge("c"))) {
      run.awaitMoreOfEach(30);
      for (int i = 0; i < 8; i++) {
        run.awaitMoreOfEach(7);
        moments.add(Instant.now().plusMillis(400));
      }
      run.awaitMoreOfEach(30);
      run.finish();

      States before = null;
      for (Instant moment : moments) {
        Path folder = work.resolve("at-" + moment.toEpochMilli());
        tenure.succeed("export", cluster.folder().resolve("archive"), folder, "--at=" + moment);
        var states = new States(folder);
        assertThat(run.purses.stream().map(it -> states.numberOf("purse/" + it.name())).toList())
            .doesNotContain(0L)
            .satisfies(
                all -> assertThat(all.stream().mapToLong(it -> it).sum()).as("%s", all).isZero());
        for (Name counter : run.writes.keySet()) {
          String object = "counter/" + counter.name();
          assertThat(states.numberOf(object))
              .isGreaterThanOrEqualTo(before == null ? 1 : before.numberOf(object));
        }
        before = states;
      }
    }
  }

  @Test
  void theCommandsClockIsFarAhead_aTypeIsStillSetBack() throws IOException {
    Name register = Name.fresh("register");
    Client edge = cluster.edge("c");
    edge.insist(register.post("set", "{\"value\":1}").withKey("first")).value();
    Instant past = Instant.now().plusMillis(400);
    Patience.await("every clock to pass the moment")
        .until(() -> Instant.now().minusMillis(400).isAfter(past));
    edge.insist(register.post("set", "{\"value\":2}").withKey("second")).value();

    new Commands(work, List.of(shiftBy(20 * 60_000)))
        .succeed(
            "restore",
            cluster.folder().resolve("archive"),
            "--at=" + past,
            "--type=register",
            Commands.urlOf(cluster));

    assertThat(edge.insist(register.get("get")).value().intValue()).isOne();
  }

  @Test
  void aNodesClockIsFarAhead_itsFeedStillBeginsBeforeTheNextWrite() throws IOException {
    Node fast = cluster.node("b-node-1");
    cluster.kill(List.of(fast));
    restartShifted(fast, 20 * 60_000);
    fast.awaitReady();

    String page = fast.client().insist(Call.of("GET", "/v1/admin/changes")).body();

    String reached = States.parse(page.lines().toList().getLast()).required("time").asString();
    assertThat(Instant.parse(reached)).isBefore(Instant.now().plusSeconds(60));
  }

  private void restartShifted(Node node, int millis) throws IOException {
    node.restartUnder(List.of("env", shiftBy(millis)));
  }

  /** A variable of the environment. */
  private String shiftBy(int millis) throws IOException {
    Path source = Files.writeString(work.resolve("clock.c"), SHIM);
    Path library = work.resolve("clock" + millis + ".so");
    List<String> command =
        List.of(
            "cc",
            "-shared",
            "-fPIC",
            "-DMILLIS=" + millis,
            "-o",
            "" + library,
            "" + source,
            "-ldl");
    try (Program compiler = Program.start(work.resolve("cc.log"), command)) {
      assertThat(compiler.awaitExit()).as(compiler.output()).isZero();
    }
    return "LD_PRELOAD=" + library;
  }
}
