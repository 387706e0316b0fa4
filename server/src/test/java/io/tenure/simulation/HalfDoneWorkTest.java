package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.Batch;
import io.tenure.wire.Commit;
import io.tenure.wire.Formats;
import io.tenure.wire.Operation;
import io.tenure.wire.WakeUp;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Work that 0af4bc01 has left half done is finished without paying twice. Each scenario starts from
 * the commits that the hosts of that release really made, which {@code HalfDoneRecorder} has
 * recorded.
 */
class HalfDoneWorkTest {
  private final Workbench bench = new Workbench(1, Chooser.class);
  private final SimNetwork network = bench.cluster.network;

  /**
   * The way, whose values have changed since, the charges of two accounts, and whether the turn
   * finishes.
   */
  static Stream<Arguments> atEitherFormat() {
    return Stream.concat(
        RepeatedInputsTest.forEach(
            RepeatedInputsTest.TURNS,
            "set||1 0|1",
            "clock||1 0|1",
            "clock after a call||1 0|1",
            "read|rates|1 0|1",
            "fallback||1 1|1",
            "cancels||0 1|1",
            "cancels and rethrows||0 0|0",
            "any||1 0|0"),
        RepeatedInputsTest.forEach(
            RepeatedInputsTest.RETRIED_TURNS,
            "rate|rates|1 0|1",
            "clock, and throws||1 0|1",
            "undoes|rates|0 0|0",
            "complains|rates|1 0|0"));
  }

  /**
   * These may have to try a new call before they repeat an old one, which only a rollback makes
   * safe.
   */
  static Stream<Arguments> onceCallsAreAtomic() {
    return Stream.of(
            atEitherFormat(),
            RepeatedInputsTest.forEach(RepeatedInputsTest.TURNS, "each||1 1|1"),
            RepeatedInputsTest.forEach(List.of("client"), "state|payer|1 0|0"),
            RepeatedInputsTest.forEach(
                RepeatedInputsTest.RETRIED_TURNS,
                "finally|rates|1 1|1",
                "checks at the end|rates|1 0|1",
                "looks up in between|rates third|1 1|1"))
        .flatMap(it -> it);
  }

  @ParameterizedTest
  @MethodSource("atEitherFormat")
  void newHostTakesOverDuringTheUpgrade(
      String turn, String way, String changed, String charges, long finished) throws IOException {
    bench.cluster.setFormat(Formats.FIRST, network.nodes.values());
    newHostTakesOverAfterTheUpgrade(turn, way, changed, charges, finished);
  }

  @ParameterizedTest
  @MethodSource("onceCallsAreAtomic")
  void newHostTakesOverAfterTheUpgrade(
      String turn, String way, String changed, String charges, long finished) throws IOException {
    RepeatedInputsTest.isAnotherProcess = true;
    network.loses = it -> it instanceof WakeUp;
    commitsOf(turn + ", " + way).forEach(this::store);
    bench.cluster.hosts.forEach(SimNode::kill);
    bench.cluster.hosts.forEach(SimNode::start);
    bench.world.runFor(20_000);
    Stream.of(changed.split(" ", -1)).filter(it -> !it.isEmpty()).forEach(it -> setValue(it, 1));
    network.loses = _ -> false;
    if (turn.equals("client")) {
      assertThat(bench.await("chooser/payer", "bill", Map.of(), "key").mayHaveApplied()).isTrue();
    }
    // A turn that threw on the old hosts throws a few more times on the new ones.
    bench.world.runFor(10_000);
    setValue("mailer", 0);
    bench.world.runFor(40_000);

    assertThat(count("first", "charges") + " " + count("second", "charges")).isEqualTo(charges);
    assertThat(count("payer", "finished")).isEqualTo(finished);
  }

  /** The shard gets these commits in place of the one that the object's host sends. */
  private void store(String object, List<Commit> commits) {
    network.forger =
        (_, _, message) ->
            message instanceof Batch batch ? replace(batch, object, commits) : message;
    bench.call(object, "setValue", Map.of("value", 0));
    network.forger = (_, _, message) -> message;
  }

  private static Batch replace(Batch batch, String object, List<Commit> commits) {
    Batch.Builder forged = batch.toBuilder().clearOperations();
    for (Operation operation : batch.getOperationsList()) {
      if (operation.hasCommit() && operation.getObject().equals(object)) {
        long epoch = operation.getCommit().getEpoch();
        commits.forEach(
            it ->
                forged.addOperations(
                    operation.toBuilder().setCommit(it.toBuilder().setEpoch(epoch))));
      } else {
        forged.addOperations(operation);
      }
    }
    return forged.build();
  }

  private static Map<String, List<Commit>> commitsOf(String scenario) throws IOException {
    try (var in =
        new GZIPInputStream(
            HalfDoneWorkTest.class.getResourceAsStream("half-done-by-0af4bc01.gz"))) {
      Batch recorded;
      do {
        recorded = Batch.parseDelimitedFrom(in);
      } while (!recorded.getOperations(0).getObject().equals(scenario));
      Map<String, List<Commit>> commits = new TreeMap<>();
      recorded.getOperationsList().stream()
          .skip(1)
          .forEach(
              it ->
                  commits
                      .computeIfAbsent(it.getObject(), _ -> new ArrayList<>())
                      .add(it.getCommit()));
      return commits;
    }
  }

  private void setValue(String name, long value) {
    bench.call("chooser/" + name, "setValue", Map.of("value", value));
  }

  private long count(String name, String what) {
    return bench.call("chooser/" + name, "count", Map.of("what", what)).asLong();
  }
}
