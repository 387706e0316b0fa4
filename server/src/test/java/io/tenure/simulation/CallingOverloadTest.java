package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.CallFailed;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.edge.Code;
import io.tenure.wire.Call;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many objects on one host each run a turn that waits for its calls. */
class CallingOverloadTest {
  private static final int CLIENTS = 400;

  public static final class Folder extends DurableObject {
    private final Cell<Long> sums = cell("sums", 0L);

    public void sum(int reads, int length, String last) {
      for (int i = 0; i < reads; i++) {
        object(Folder.class, "document").call(Folder::text, length);
      }
      object(Folder.class, last).call(Folder::text, 0);
      sums.update(n -> n + 1);
    }

    public void pass(String name, int hops, String text) {
      if (hops > 0) {
        object(Folder.class, name + "-" + hops)
            .call(Folder::pass, name, hops - 1, "x".repeat(100_000));
      }
      sums.update(n -> n + 1);
    }

    public void file(String folder, int length) {
      object(Folder.class, folder).call(Folder::pass, "", 0, "x".repeat(length));
    }

    public void retry(int tries) {
      for (int i = 0; i < tries; i++) {
        try {
          object(Folder.class, "ledger").within(Duration.ofSeconds(2)).call(Folder::text, 0);
          return;
        } catch (CallFailed _) {
          // The next try may be answered.
        }
      }
      object(Folder.class, "document").call(Folder::text, 0);
    }

    @ReadOnly
    public String text(int length) {
      return "x".repeat(length);
    }

    @ReadOnly
    public long sums() {
      return sums.get();
    }
  }

  private final Map<Code, Integer> answers = new EnumMap<>(Code.class);
  private final Workbench bench = new Workbench(1, Folder.class);
  private boolean repeats = true;

  @BeforeEach
  void useTheRegionWithOneHost() {
    bench.home = "c";
    bench.cluster.network.hasHiccups = false;
    bench.cluster.groups.forEach(group -> group.dropsWork = false);
    bench.cluster.fixedTurnNanos = 5_000_000;
    bench.world.runFor(5000);
  }

  /**
   * The document serves 200 reads a second, which are ten turns. Two thirds of that are wanted: see
   * journal/bugs/overload-of-calling-turns-serves-nobody.md.
   */
  @Test
  void tooManyShareACallee_theExcessIsRefused_andTheRestSucceed_expectedToFail() {
    startClients(Map.of("reads", 19, "length", 1, "last", "document"));
    bench.world.runFor(30_000);
    answers.clear();
    bench.world.runFor(120_000);

    assertThat(answers).isNotEmpty();
    assertThat(answers.getOrDefault(Code.OK, 0)).isLessThan(120 * 10 * 2 / 3);
  }

  @Test
  void oneCalleeDoesNotAnswer_noTurnIsRefusedForThat() {
    bench.cluster.network.loses = CallingOverloadTest::isForLedger;
    startClients(Map.of("reads", 1, "length", 1, "last", "ledger"));
    bench.world.runFor(40_000);

    assertThat(answers).isNotEmpty().doesNotContainKey(Code.OVERLOADED);
  }

  @Test
  void theirAnswersWouldFillTheHeap_theExcessIsRefused_andEachRetryAppliesOnce() {
    bench.cluster.heapBytes = 64 << 20;
    bench.restartHosts();
    bench.world.runFor(5000);
    Set<String> holders = new HashSet<>();
    bench.cluster.network.loses =
        it -> {
          if (isForLedger(it)) {
            holders.add(((Call) it).getOrigin().getObject());
          }
          return isForLedger(it);
        };
    repeats = false;
    startClients(Map.of("reads", 1, "length", 200_000, "last", "ledger"));
    bench.world.runFor(4500);

    // Each of a simulated host's two loops has budgets of its own.
    assertThat(holders.size() * 200_000L).isBetween(1L, 2 * bench.cluster.heapBytes / 8);
    assertThat(answers).containsKey(Code.OVERLOADED);

    bench.cluster.network.loses = _ -> false;
    bench.world.runFor(60_000);
    assertThat(answers).containsEntry(Code.OK, CLIENTS);
    for (int i = 0; i < CLIENTS; i++) {
      assertThat(bench.call("folder/" + i, "sums", Map.of()).asLong()).isOne();
    }
  }

  @Test
  void oneTurnIsTooLong_noOtherOfItsMethodIsRefused() {
    bench.cluster.fixedTurnNanos = 100_000_000;
    Map<String, ?> tooLong = Map.of("reads", 90, "length", 1, "last", "document");
    for (int i = 0; i < 4; i++) {
      assertThat(bench.await("folder/long" + i, "sum", tooLong, "").code()).isNotEqualTo(Code.OK);
    }
    repeats = false;
    for (int i = 0; i < 50; i++) {
      ask("folder/" + i, Map.of("reads", 0, "length", 1, "last", "own" + i), 0);
    }
    bench.world.runFor(10_000);

    assertThat(answers).isEqualTo(Map.of(Code.OK, 50));
  }

  @Test
  void chainsPassLargeArgumentsOn_noCalleeWaitsForTheRoomOfItsCallers() {
    bench.cluster.heapBytes = 64 << 20;
    bench.restartHosts();
    bench.world.runFor(5000);
    for (int i = 0; i < CLIENTS; i++) {
      count("folder/" + i, "pass", Map.of("name", "" + i, "hops", 2, "text", ""));
    }
    bench.world.runFor(15_000);

    assertThat(answers).containsOnlyKeys(Code.OK, Code.OVERLOADED);
  }

  @Test
  void aCrowdRetriesOneCallee_noOtherTurnOfItsMethodIsRefused() {
    bench.cluster.network.loses = CallingOverloadTest::isForLedger;
    for (int i = 0; i < CLIENTS; i++) {
      bench.send("folder/" + i, "retry", Map.of("tries", 5), "", _ -> {});
    }
    bench.world.runFor(12_000);
    for (int i = 0; i < 50; i++) {
      count("folder/other" + i, "retry", Map.of("tries", 0));
    }
    bench.world.runFor(5000);

    assertThat(answers).isEqualTo(Map.of(Code.OK, 50));
  }

  @Test
  void aCrowdHoldsAllThatItMay_anotherMethodHasRoom() {
    bench.cluster.heapBytes = 64 << 20;
    bench.restartHosts();
    bench.world.runFor(5000);
    bench.cluster.network.loses = CallingOverloadTest::isForLedger;
    for (int i = 0; i < CLIENTS; i++) {
      count("folder/" + i, "file", Map.of("folder", "ledger", "length", 100_000));
    }
    bench.world.runFor(4000);
    assertThat(answers).containsOnlyKeys(Code.OVERLOADED);

    answers.clear();
    for (int i = 0; i < 10; i++) {
      count("folder/other" + i, "pass", Map.of("name", "other" + i, "hops", 1, "text", ""));
    }
    bench.world.runFor(3000);
    assertThat(answers).containsEntry(Code.OK, 10);
  }

  private void count(String folder, String method, Map<String, ?> arguments) {
    bench.send(
        folder, method, arguments, "", result -> answers.merge(result.code(), 1, Integer::sum));
  }

  private static boolean isForLedger(Object message) {
    return message instanceof Call call && call.getObject().equals("folder/ledger");
  }

  private void startClients(Map<String, ?> arguments) {
    for (int i = 0; i < CLIENTS; i++) {
      ask("folder/" + i, arguments, 0);
    }
  }

  private void ask(String folder, Map<String, ?> arguments, int number) {
    bench.send(
        folder,
        "sum",
        arguments,
        "key-" + number,
        result -> {
          answers.merge(result.code(), 1, Integer::sum);
          if (result.code() != Code.OK) {
            bench.world.after(
                bench.world.nanosBetween(1000, 2000), () -> ask(folder, arguments, number));
          } else if (repeats) {
            ask(folder, arguments, number + 1);
          }
        });
  }
}
