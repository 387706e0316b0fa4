package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.legacy.EarlierFormats;
import io.tenure.legacy.ProtoBatch;
import io.tenure.legacy.ProtoOperation;
import io.tenure.telemetry.Tracing;
import io.tenure.testkit.Keys;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import io.tenure.wire.Call;
import io.tenure.wire.CallerInfo;
import io.tenure.wire.CallerKeys;
import io.tenure.wire.Question;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Retries of calls whose keys are stored as d105f5d5 stored them: as sent, and with no marker. */
class OldKeysTest {
  private static final String X = "till/x";
  private static final Duration WINDOW = Duration.ofSeconds(60);
  private static final CallerInfo NOBODY = CallerInfo.getDefaultInstance();
  private static final CallerInfo ANN = CallerInfo.newBuilder().setSubject("ann").build();

  enum Pause {
    NONE,
    MOVE,
    BEYOND_THE_WINDOW
  }

  public static final class Till extends DurableObject {
    private final Cell<Long> total = cell("total", 0L);

    public long add() {
      return total.update(it -> it + 1);
    }

    public long addIndependently() {
      return object(Till.class, "other").independently().call(Till::add);
    }

    @ReadOnly
    public long total() {
      return total.get();
    }
  }

  private final Workbench bench = new Workbench(1, WINDOW, Till.class);
  private final Lane lane = bench.cluster.laneOf(bench.cluster.edges.getFirst());

  @BeforeEach
  void awaitTheShards() {
    bench.cluster.setFormat(EarlierFormats.FIRST, bench.cluster.stores);
    bench.world.runFor(4000);
  }

  @ParameterizedTest
  @CsvSource({"false,NONE", "true,NONE", "false,MOVE", "true,MOVE", "true,BEYOND_THE_WINDOW"})
  void retryIsInAnotherSpelling_itIsNotApplied(boolean hasToken, Pause pause) {
    CallerInfo caller = hasToken ? ANN : NOBODY;
    List<String> usual =
        List.of(newUuid(), newUuid(), newUuid(), "0f8fad5b-d9cb-469f-a165-70867728950e", "a\"b");
    List<String> sent =
        List.of(
            capitals(usual.get(0)),
            quoted(usual.get(1)),
            quoted(capitals(usual.get(2))),
            capitals(usual.get(3)),
            "\"a\\\"b\"");
    inTheFirstFormat(() -> sent.forEach(key -> add(caller, X, key)));
    pass(pause);

    for (int i = 0; i < sent.size(); i++) {
      assertThat(add(caller, X, usual.get(i))).as(sent.get(i)).isEqualTo(Code.KEY_EXPIRED);
      assertThat(add(caller, X, sent.get(i)))
          .isEqualTo(pause == Pause.BEYOND_THE_WINDOW ? Code.KEY_EXPIRED : Code.OK);
    }
    assertThat(add(caller, X, quoted(usual.get(0)))).isEqualTo(Code.KEY_EXPIRED);
    assertThat(total()).isEqualTo(sent.size());
    assertThat(List.of(add(caller, X, newUuid()), add(caller, X, "new"))).containsOnly(Code.OK);
  }

  @Test
  void onlyOldKeyIsAQuotedUuid_itsBareRetryIsLaterThanEveryTimedKeyAndStillNotApplied() {
    String key = newUuid();
    inTheFirstFormat(() -> add(NOBODY, X, quoted(key)));

    assertThat(add(NOBODY, X, key)).isEqualTo(Code.KEY_EXPIRED);
    assertThat(add(ANN, X, key)).isEqualTo(Code.KEY_EXPIRED);
    assertThat(total()).isOne();
  }

  @ParameterizedTest
  @EnumSource(Pause.class)
  void callHadATokenAndItsRetryHasNone_itIsNotApplied(Pause pause) {
    String uuid = newUuid();
    inTheFirstFormat(() -> List.of("order-1", uuid).forEach(key -> add(ANN, X, key)));
    pass(pause);

    assertThat(List.of(add(NOBODY, X, "order-1"), add(NOBODY, X, uuid)))
        .containsOnly(Code.KEY_EXPIRED);
    assertThat(total()).isEqualTo(2);
    assertThat(List.of(add(NOBODY, X, newUuid()), add(ANN, X, "order-2"))).containsOnly(Code.OK);
  }

  /** Expected to fail: see journal/old-keys.md. */
  @Test
  void uuidWasSentInMixedCase_itsRetryInSmallLettersIsNotApplied_expectedToFail() {
    inTheFirstFormat(() -> add(NOBODY, X, "0F8fad5b-d9cb-469f-a165-70867728950e"));

    add(NOBODY, X, "0f8fad5b-d9cb-469f-a165-70867728950e");

    assertThat(total()).as("the bug still shows").isEqualTo(2);
  }

  /** Expected to fail: see journal/old-keys.md. */
  @Test
  void aReleaseCameBetweenAndTheRetryHasNoToken_itIsNotApplied_expectedToFail() {
    String uuid = newUuid();
    inTheFirstFormat(() -> add(ANN, X, uuid));
    bench.cluster.setUpgradedFrom(EarlierFormats.FOURTH);

    add(NOBODY, X, uuid);

    assertThat(total()).as("the bug still shows").isEqualTo(2);
  }

  @Test
  void anotherCallHasAUuidOfTheSameTime_itCountsOnlyIfItIsEqualAndOfTheFirstFormat() {
    Instant time = Instant.ofEpochMilli(bench.nowMillis());
    inTheFirstFormat(() -> add(NOBODY, X, Keys.timed(time)));
    assertThat(call(NOBODY, X, "total", Keys.timed(time))).isEqualTo(Code.OK);

    bench.cluster.setUpgradedFrom(EarlierFormats.FOURTH);

    assertThat(add(NOBODY, X, Keys.timed(time))).isEqualTo(Code.OK);
  }

  @Test
  void markLooksLikeAHashAndWasLeftByALaterFormat_newKeysWithoutATokenAreServed() {
    bench.cluster.setUpgradedFrom(EarlierFormats.FOURTH);
    bench.cluster.network.forger = (_, _, message) -> withoutSettling(message);
    // Its independent call has a record saved first, which a later one replaces.
    assertThat(call(NOBODY, X, "addIndependently", CallerKeys.scoped("", "random")))
        .isEqualTo(Code.OK);
    bench.restartHosts();

    assertThat(add(NOBODY, X, "order-1")).isEqualTo(Code.OK);
  }

  @Test
  void objectHasNoDoubtfulKey_itIsSurveyedOnceAndANewObjectNever() {
    inTheFirstFormat(() -> add(NOBODY, X, "order-1"));
    List<String> surveyed = new ArrayList<>();
    bench.cluster.network.tap =
        message -> {
          if (message instanceof Question question && question.hasSurveyKeys()) {
            surveyed.add(question.getObject());
          }
        };

    assertThat(List.of(add(NOBODY, X, "order-2"), add(NOBODY, "till/new", "order-2")))
        .containsOnly(Code.OK);
    assertThat(surveyed).containsOnly(X);
    surveyed.clear();
    bench.restartHosts();

    assertThat(List.of(add(NOBODY, X, "order-3"), add(NOBODY, "till/new", "order-3")))
        .containsOnly(Code.OK);
    assertThat(surveyed).isEmpty();
  }

  private void inTheFirstFormat(Runnable calls) {
    bench.cluster.network.forger =
        (_, _, message) ->
            message instanceof Call call
                // A host leaves the spelling of an edge's own key alone.
                ? call.toBuilder().setEdgeKey(true).clearRivalKey().clearMarkerKey().build()
                : withoutSettling(message);
    calls.run();
    bench.cluster.network.forger = (_, _, message) -> message;
    bench.cluster.setUpgradedFrom(EarlierFormats.FIRST);
    bench.restartHosts();
  }

  private static Message withoutSettling(Message message) {
    if (!(message instanceof Batch batch)) {
      return message;
    }
    ProtoBatch.Builder old = Batches.open(batch);
    old.getOperationsBuilderList().stream()
        .filter(ProtoOperation.Builder::hasCommit)
        .forEach(it -> it.getCommitBuilder().clearHasNoOldKeys());
    return Batches.flat(old.build());
  }

  private void pass(Pause pause) {
    switch (pause) {
      case NONE -> {}
      case BEYOND_THE_WINDOW -> bench.world.runFor(2 * WINDOW.toMillis());
      case MOVE -> {
        lane.move(X, "c", _ -> {});
        bench.world.runFor(5000);
        assertThat(bench.cluster.regionOf(X)).isEqualTo("c");
      }
    }
  }

  private String newUuid() {
    bench.world.runFor(2);
    return Keys.timed(Instant.ofEpochMilli(bench.nowMillis()));
  }

  private static String capitals(String key) {
    return key.toUpperCase(Locale.ROOT);
  }

  private static String quoted(String key) {
    return '"' + key + '"';
  }

  private long total() {
    return bench.call(X, "total", Map.of()).asLong();
  }

  private Code add(CallerInfo caller, String object, String key) {
    return call(caller, object, "add", key);
  }

  private Code call(CallerInfo caller, String object, String method, String key) {
    var invocation =
        new Invocation(
            object, method, ByteString.EMPTY, false, key, "a", false, caller, Tracing.UNTRACED);
    List<Result> results = new ArrayList<>();
    lane.call(new Client(), invocation, results::add);
    while (results.isEmpty()) {
      bench.world.runFor(10);
    }
    return results.getFirst().code();
  }
}
