package io.tenure.system.costs;

import static io.tenure.system.Quillroom.assertEvent;
import static io.tenure.system.Quillroom.assertHello;
import static io.tenure.system.Quillroom.textArguments;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.NodeJs;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Holds the garbage and the system calls of a request, on all three nodes together, to a budget.
 *
 * <p>Calls come in bursts, and tracing slows the nodes, so many calls share a pass as they do under
 * load. What idle nodes do in the same time is taken off. Anything else can only add to a count, so
 * the lowest of several stretches is judged. The nodes have no optimising compiler, so their
 * garbage does not depend on how far that has got.
 */
class RequestBudgetTest {
  private static final double MOST_GARBAGE_BYTES = 8_000;
  private static final double MOST_SYSTEM_CALLS = 3.6;

  private static final int ROOMS = 250;
  private static final int STRETCHES = 12;
  private static final int RESTS = 3;
  private static final Duration REST = Duration.ofSeconds(1);
  private static final int HISTORY = 5;
  private static final String MESSAGE = textArguments("a".repeat(100));

  /** In a stretch each counter and each room gets so many writes, and as many reads. */
  private static final int WRITES = 3;

  private static final int REQUESTS = 4 * WRITES * ROOMS;

  private record Counts(long systemCalls, long allocatedBytes, long nanos) {}

  @AutoClose private Cluster cluster;
  private final List<WatchedNode> nodes = new ArrayList<>();
  private final List<Socket> counters = new ArrayList<>();
  private final List<Socket> chats = new ArrayList<>();
  private int writes;

  @BeforeAll
  void start() throws Exception {
    NodeJs.requireTool("strace", "strace -D -f -o /dev/null true");
    cluster = Clusters.start("budget");
    cluster.kill(cluster.nodes());
    cluster.nodes().forEach(node -> nodes.add(new WatchedNode(node)));
    for (WatchedNode node : nodes) {
      node.connect();
    }
    cluster.awaitLeadersAtHome();
    for (int i = 0; i < ROOMS; i++) {
      counters.add(cluster.edge("a").open(Name.fresh("counter")));
      chats.add(cluster.edge("a").open(Name.fresh("chat")));
    }
    counters.forEach(counter -> assertHello(counter, 0));
    chats.forEach(chat -> assertHello(chat, 0));
  }

  @AfterAll
  void stop() throws Exception {
    counters.forEach(Socket::close);
    chats.forEach(Socket::close);
    for (WatchedNode node : nodes) {
      node.close();
    }
  }

  @Test
  void aRequestKeepsToItsBudget() {
    // These make the objects, and fill the rooms' history.
    IntStream.range(0, HISTORY).forEach(_ -> writeToAll());
    List<Counts> busy = Stream.generate(() -> countsOf(this::stretch)).limit(STRETCHES).toList();
    List<Counts> idle =
        Stream.generate(() -> countsOf(() -> Patience.letPass(REST))).limit(RESTS).toList();

    double calls = perRequest(Counts::systemCalls, busy, idle);
    double bytes = perRequest(Counts::allocatedBytes, busy, idle);
    String figures = "%.2f system calls and %.0f B a request".formatted(calls, bytes);
    System.out.println(figures);

    // Each request is read and answered, so a count far below the budget is the counter's fault.
    assertThat(calls).as(figures).isBetween(1.0, MOST_SYSTEM_CALLS);
    assertThat(bytes).as(figures).isBetween(100.0, MOST_GARBAGE_BYTES);
  }

  private static double perRequest(
      ToDoubleFunction<Counts> count, List<Counts> busy, List<Counts> idle) {
    double idleRate =
        idle.stream().mapToDouble(it -> count.applyAsDouble(it) / it.nanos).min().orElseThrow();
    return busy.stream()
        .mapToDouble(it -> (count.applyAsDouble(it) - idleRate * it.nanos) / REQUESTS)
        .min()
        .orElseThrow();
  }

  private Counts countsOf(Runnable work) {
    Counts before = counts();
    work.run();
    Counts after = counts();
    return new Counts(
        after.systemCalls - before.systemCalls,
        after.allocatedBytes - before.allocatedBytes,
        after.nanos - before.nanos);
  }

  private Counts counts() {
    return new Counts(
        nodes.stream().mapToLong(WatchedNode::systemCalls).sum(),
        nodes.stream().mapToLong(WatchedNode::allocatedBytes).sum(),
        System.nanoTime());
  }

  private void stretch() {
    for (int i = 0; i < WRITES; i++) {
      writeToAll();
      readFromAll();
    }
  }

  private void writeToAll() {
    writes++;
    counters.forEach(counter -> counter.call(writes, "add", "{\"by\": 1}", Keys.timed()));
    chats.forEach(chat -> chat.call(writes, "post", MESSAGE, Keys.timed()));
    counters.forEach(this::assertTotal);
    for (Socket chat : chats) {
      assertThat(chat.nextAnswer().path("t").asString()).isEqualTo("result");
      assertEvent(chat, writes);
    }
  }

  private void readFromAll() {
    counters.forEach(counter -> counter.call(1000 + writes, "get", "{}"));
    chats.forEach(chat -> chat.call(1000 + writes, "history", "{\"limit\": " + HISTORY + "}"));
    counters.forEach(this::assertTotal);
    for (Socket chat : chats) {
      assertThat(chat.nextAnswer().required("value").size()).isEqualTo(HISTORY);
    }
  }

  private void assertTotal(Socket counter) {
    assertThat(counter.nextAnswer().required("value").intValue()).isEqualTo(writes);
  }
}
