package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@link Tally}s pass on what clients keep adding, under every fault of the simulation. */
class TallyStormTest {
  private static final List<String> PARTS = List.of("tally/a", "tally/b");
  private static final List<String> ALL = List.of("tally/a", "tally/b", "tally/total");

  private Workbench bench;
  private int keys;
  private int open;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("tally.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyTurnTakesEffectOnce_andNoAmountIsLostOrDoubled(long seed) {
    bench = new Workbench(seed, Tally.class);
    World world = bench.world;
    var nemesis = new Nemesis(world, bench.cluster);
    var mover = new Mover(world, bench.cluster, () -> ALL);
    nemesis.strikeEvery(world.pick(List.of(1000, 3000)));
    if (seed % 2 == 0) {
      mover.start();
    }
    int flushes = 0;
    int added = 0;
    for (int i = 0; i < 80; i++) {
      bench.home = world.pick(List.of("a", "c"));
      String part = world.pick(PARTS);
      if (world.chance(0.3)) {
        // An alarm that is set again replaces the last, so it may count once or not at all.
        String turn = world.pick(ChangedArgumentsTest.TURNS);
        flushes += turn.equals("alarm") ? 0 : 1;
        insist(part, "begin", Map.of("turn", turn), "key" + keys++);
      } else {
        added++;
        insist(part, "add", Map.of("amount", 1), "key" + keys++);
      }
      world.runFor(world.random.nextInt(700));
    }
    nemesis.mendAll();
    mover.stop();
    world.runFor(120_000);
    // If two clocks were both a day ahead, a wake-up may be due only then.
    bench.cluster.network.nodes.values().forEach(node -> node.setWallError(2 * 86_400_000L));
    world.runFor(60_000);

    assertThat(open).isZero();
    assertThat(total("sum")).isEqualTo(added);
    assertThat(total("flushes")).isGreaterThanOrEqualTo(flushes);
  }

  private void insist(String object, String method, Map<String, ?> arguments, String key) {
    boolean[] isDone = {false};
    open++;
    sendUntilDone(object, method, arguments, key, isDone);
  }

  /** An edge may die with the call, so it is sent again whether or not an answer comes. */
  private void sendUntilDone(
      String object, String method, Map<String, ?> arguments, String key, boolean[] isDone) {
    if (isDone[0]) {
      open--;
      return;
    }
    bench.send(object, method, arguments, key, result -> isDone[0] |= result.code() == Code.OK);
    bench.world.after(2_000_000_000L, () -> sendUntilDone(object, method, arguments, key, isDone));
  }

  private long total(String method) {
    return ALL.stream().mapToLong(it -> bench.call(it, method, Map.of()).asLong()).sum();
  }
}
