package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.testkit.Keys;
import io.tenure.wire.Answer;
import io.tenure.wire.Call;
import io.tenure.wire.Question;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Turns that read much state which is not in memory. */
class ColdTurnTest {
  private static final String OBJECT = "rows/x";
  private static final AtomicInteger SCATTERED_RUNS = new AtomicInteger();

  public static final class Rows extends DurableObject {
    private final DurableMap<String> rows = map("rows", String.class);
    private final DurableMap<String> others = map("others", String.class);

    private static String key(int number) {
      return Integer.toString(1_000_000_000 + number);
    }

    public void fill(int from, int count, int bytes) {
      for (int i = from; i < from + count; i++) {
        rows.put(key(i), i + " ".repeat(bytes));
      }
    }

    @ReadOnly
    public long scattered() {
      SCATTERED_RUNS.incrementAndGet();
      return sum(50, 2000);
    }

    public long sum(int count, int step) {
      return IntStream.range(0, count)
          .mapToLong(i -> numberIn(rows.get(key(i * step + (step < 0 ? count - 1 : 0)))))
          .sum();
    }

    @ReadOnly
    public List<Long> all(List<Integer> numbers) {
      return rows.getAll(numbers.stream().map(Rows::key).toList()).values().stream()
          .map(Rows::numberIn)
          .toList();
    }

    @ReadOnly
    public long size() {
      return rows.size();
    }

    public int whole() {
      return rows.all().size();
    }

    public long change(List<Integer> added, List<Integer> removed, boolean counts) {
      others.clear();
      added.forEach(it -> fill(it, 1, 0));
      removed.forEach(it -> rows.remove(key(it)));
      return counts ? rows.size() : -1;
    }

    private static long numberIn(String value) {
      return Long.parseLong(value.strip());
    }
  }

  private Workbench bench = new Workbench(1, Rows.class);

  @Test
  void manyScatteredReads_takeFourRuns() {
    fill(100_000, 0);
    // An edge whose hint is from before the restart sends the call again, which takes one more run.
    Set<Long> attempts = new HashSet<>();
    bench.cluster.network.tap =
        message -> {
          if (message instanceof Call call) {
            attempts.add(call.getId());
          }
        };

    assertThat(bench.call(OBJECT, "scattered", Map.of()).asLong()).isEqualTo(2000L * 49 * 25);
    assertThat(SCATTERED_RUNS).hasValue(4 + attempts.size() - 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void readsInEitherOrder_takeFewLoads(int step) {
    fill(100_000, 0);
    double before = loads();

    assertThat(sum(20_000, step)).isEqualTo(19_999L * 10_000);
    assertThat(loads() - before).isBetween(4.0, 40.0);
  }

  @Test
  void getAll_keepsTheOrder_skipsAbsentKeys_andTakesFewLoads() {
    fill(100_000, 0);
    List<Integer> numbers = IntStream.range(0, 1000).mapToObj(i -> 100_400 - i * 100).toList();
    double before = loads();

    assertThat(all(numbers)).isEqualTo(numbers.subList(5, 1000));
    assertThat(loads() - before).isBetween(1.0, 3.0);
  }

  @Test
  void getAll_ofManyAbsentKeysInOneGap_learnsOfThemTogether() {
    fill(5000, 0);
    List<Integer> furtherPages = new ArrayList<>();
    bench.cluster.network.tap =
        message -> {
          if (message instanceof Answer answer && answer.hasPage()) {
            furtherPages.add(answer.getPage().getFurtherCount());
          }
        };
    List<Integer> numbers = new ArrayList<>(List.of(3000, 7));
    IntStream.range(0, 20_000).forEach(i -> numbers.add(10_000 + i));

    assertThat(all(numbers)).containsExactly(3000, 7);
    assertThat(furtherPages).hasSizeBetween(1, 3).allMatch(count -> count < 10);
  }

  @Test
  void aTurn_mayReadMoreThanFitsIntoMemory_butNotAtOnce() {
    fill(1000, 80_000);

    assertThat(sum(1000, 1)).isEqualTo(999 * 500);
    assertThat(bench.call(OBJECT, "size", Map.of()).asLong()).isEqualTo(1000);
    assertThat(bench.insist(OBJECT, "whole", Map.of()).value().toStringUtf8())
        .contains("reads more state than one turn may hold");
  }

  @Test
  void storesOfAnEarlierRelease_stillGiveRightAnswers() {
    fill(5000, 0);
    bench.cluster.network.forger =
        (_, _, message) ->
            message instanceof Question question && question.hasLoad()
                ? question.toBuilder()
                    .setLoad(question.getLoad().toBuilder().clearFurtherKeys().clearOnlyCounts())
                    .build()
                : message;

    assertThat(all(List.of(4000, 7, 9000, 300, 2000, 900)))
        .containsExactly(4000, 7, 300, 2000, 900);
    assertThat(bench.call(OBJECT, "size", Map.of()).asLong()).isEqualTo(5000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void sizes_includeWritesThatStorageDoesNotHaveYet(long seed) {
    bench = new Workbench(seed, Rows.class);
    fill(110_000, 0);
    var model = new TreeSet<>(IntStream.range(0, 110_000).boxed().toList());
    for (int round = 0; round < 6; round++) {
      List<Integer> added = bench.world.random.ints(20, 0, 150_000).boxed().toList();
      List<Integer> removed = bench.world.random.ints(20, 0, 150_000).boxed().toList();
      int sizeBefore = model.size();
      model.addAll(added);
      removed.forEach(model::remove);
      boolean counts = round >= 4;
      List<Result> results = new ArrayList<>();
      double commits = count("tenure.host.commits");
      bench.send(
          OBJECT,
          "change",
          Map.of("added", added, "removed", removed, "counts", counts),
          "",
          results::add);
      while (count("tenure.host.commits") == commits) {
        bench.world.runFor(1);
      }

      // A read with a key must see the unsaved write. One without may come just before it.
      List<Result> plain = new ArrayList<>();
      bench.send(OBJECT, "size", Map.of(), "", plain::add);
      String key = Keys.timed(Instant.ofEpochMilli(bench.nowMillis()));
      assertThat(bench.await(OBJECT, "size", Map.of(), key).value().toStringUtf8())
          .isEqualTo("" + model.size());
      assertThat(all(added)).isEqualTo(added.stream().distinct().filter(model::contains).toList());
      bench.world.runFor(1000);
      assertThat(results).extracting(Result::code).containsExactly(Code.OK);
      assertThat(plain.getFirst().value().toStringUtf8()).isIn("" + sizeBefore, "" + model.size());
      assertThat(results.getFirst().value().toStringUtf8())
          .isEqualTo("" + (counts ? model.size() : -1));
    }
  }

  /** Leaves the rows in storage, and none of them on any host. */
  private void fill(int rows, int bytes) {
    bench.cluster.fixedTurnNanos = 1;
    int each = Math.min(5000, (4 << 20) / (bytes + 1) / 10 * 10);
    for (int from = 0; from < rows; from += each) {
      bench.call(OBJECT, "fill", Map.of("from", from, "count", each, "bytes", bytes));
    }
    bench.restartHosts();
    bench.call(OBJECT, "fill", Map.of("from", 0, "count", 0, "bytes", 0));
  }

  private long sum(int count, int step) {
    return Long.parseLong(
        bench.insist(OBJECT, "sum", Map.of("count", count, "step", step)).value().toStringUtf8());
  }

  private List<Integer> all(List<Integer> numbers) {
    return bench
        .call(OBJECT, "all", Map.of("numbers", numbers))
        .valueStream()
        .map(it -> it.asInt())
        .toList();
  }

  private double loads() {
    return count("tenure.host.loads");
  }

  private double count(String meter) {
    return bench.cluster.meters.counter(meter).count();
  }
}
