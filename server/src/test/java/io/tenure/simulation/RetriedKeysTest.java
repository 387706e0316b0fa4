package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.legacy.ProtoOperation;
import io.tenure.runtime.Application;
import io.tenure.telemetry.Tracing;
import io.tenure.testkit.Keys;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import io.tenure.wire.Call;
import io.tenure.wire.CallerInfo;
import io.tenure.wire.Formats;
import io.tenure.wire.Methods;
import io.tenure.wire.Question;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A key that comes again with another token or none, or to a host with another jar. */
class RetriedKeysTest {
  private static final String X = "till/x";
  private static final Duration WINDOW = Duration.ofSeconds(60);
  private static final CallerInfo NOBODY = CallerInfo.getDefaultInstance();
  private static final CallerInfo ANN = CallerInfo.newBuilder().setSubject("ann").build();
  private static final CallerInfo BOB = CallerInfo.newBuilder().setSubject("bob").build();
  private static final CallerInfo OPERATOR = CallerInfo.newBuilder().setSubject("root").build();
  private static final CallerInfo ANN_READING = ANN.toBuilder().setReadOnly(true).build();

  enum Pause {
    NONE,
    UNTIL_ONLY_STORAGE_KNOWS,
    MOVE,
    BEYOND_THE_WINDOW
  }

  static final class OtherJar {
    public static final class Till extends DurableObject {
      public void other() {}
    }

    private OtherJar() {}
  }

  static final class JarWhoseAddOnlyReads {
    public static final class Till extends DurableObject {
      @ReadOnly
      public long add() {
        return -1;
      }

      public long forward(String to) {
        return object(Till.class, to).call(Till::add);
      }
    }

    private JarWhoseAddOnlyReads() {}
  }

  private final Workbench bench = new Workbench(1, WINDOW, Till.class);
  private final Lane lane = bench.cluster.laneOf(bench.cluster.edges.getFirst());

  @BeforeEach
  void awaitTheShards() {
    bench.world.runFor(4000);
  }

  static Stream<Arguments> retries() {
    return Stream.of(Pause.values())
        .flatMap(
            pause ->
                Stream.of(true, false)
                    .flatMap(
                        isTimed ->
                            Stream.of(
                                Arguments.of(NOBODY, ANN, isTimed, pause),
                                Arguments.of(ANN, NOBODY, isTimed, pause))));
  }

  @ParameterizedTest
  @MethodSource("retries")
  void tokensAreTurnedOnOrOff_aRetryIsRefusedWithoutTheResult(
      CallerInfo first, CallerInfo second, boolean isTimed, Pause pause) {
    String key = newKey(isTimed);
    assertThat(call(first, X, "add", key).code()).isEqualTo(Code.OK);
    pass(pause);

    assertThat(call(second, X, "add", key).code()).isEqualTo(Code.KEY_EXPIRED);
    assertThat(call(first, X, "add", key).code())
        .isEqualTo(pause == Pause.BEYOND_THE_WINDOW ? Code.KEY_EXPIRED : Code.OK);
    assertThat(totalOf(X)).isOne();
  }

  @Test
  void callHasAToken_itsMarkerIsStoredInTheSameCommit() {
    List<String> committers = new ArrayList<>();
    bench.cluster.network.forger =
        (_, _, message) -> {
          commitsIn(message).forEach(committers::add);
          return message;
        };
    String key = newKey(/* isTimed= */ true);

    assertThat(call(ANN, X, "add", key).code()).isEqualTo(Code.OK);
    pass(Pause.UNTIL_ONLY_STORAGE_KNOWS);

    assertThat(committers).hasSize(1);
    assertThat(call(NOBODY, X, "add", key).code()).isEqualTo(Code.KEY_EXPIRED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoCallersUseOneKey_eachHasACallAndAResultOfItsOwn(boolean isTimed) {
    String key = newKey(isTimed);
    call(ANN, X, "add", key);
    pass(isTimed ? Pause.UNTIL_ONLY_STORAGE_KNOWS : Pause.BEYOND_THE_WINDOW);

    assertThat(call(BOB, X, "add", key).value().toStringUtf8()).isEqualTo("2");
    assertThat(call(BOB, X, "add", key).value().toStringUtf8()).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void turnCalledAnotherAndWasLost_itsRetryInTheOtherFormDoesNotCallAgain(boolean turnsOn) {
    forwardInATurnThatIsLost(turnsOn ? NOBODY : ANN);

    List<Result> results = new ArrayList<>();
    Lane other = bench.cluster.laneOf(bench.cluster.edges.getLast());
    other.call(new Client(), forward(turnsOn ? ANN : NOBODY), results::add);
    bench.world.runFor(10_000);

    assertThat(results).hasSize(1);
    assertThat(results.getFirst().mayHaveApplied()).isTrue();
    assertThat(totalOf("till/callee")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void jarLacksTheMethodOrTheType_aRepeatGetsTheFirstResult(boolean hasType) {
    call(NOBODY, X, "add", "first");
    bench.cluster.otherTypes =
        hasType ? Application.of(OtherJar.Till.class)::type : _ -> Optional.empty();
    restartHosts();
    bench.world.runFor(10_000);

    Code refusal = hasType ? Code.UNKNOWN_METHOD : Code.UNKNOWN_TYPE;
    assertThat(bench.await(X, "add", Map.of(), "first").value().toStringUtf8()).isEqualTo("1");
    assertThat(call(NOBODY, X, "add", "first").value().toStringUtf8()).isEqualTo("1");
    assertThat(call(NOBODY, X, "add", "second").code()).isEqualTo(refusal);
    assertThat(call(NOBODY, "till/unused", "add", "first").code()).isEqualTo(refusal);
    assertThat(bench.cluster.regionOf("till/unused")).isEmpty();

    bench.cluster.otherTypes = bench.types::type;
    restartHosts();
    bench.world.runFor(10_000);
    assertThat(call(NOBODY, X, "add", "second").value().toStringUtf8()).isEqualTo("2");
  }

  @Test
  void calleesMethodHasBecomeReadOnly_anObjectsRepeatGetsTheFirstResult() {
    forwardInATurnThatIsLost(NOBODY);
    bench.cluster.otherTypes = Application.of(JarWhoseAddOnlyReads.Till.class)::type;
    restartHosts();
    bench.world.runFor(10_000);

    Map<String, String> to = Map.of("to", "callee");
    assertThat(bench.await(X, "forward", to, "key").value().toStringUtf8()).isEqualTo("2");
    assertThat(bench.await(X, "forward", to, "other").value().toStringUtf8()).isEqualTo("-1");
  }

  @ParameterizedTest
  @EnumSource(Pause.class)
  void operatorHasUsedAKey_itIsStillNewToACaller(Pause pause) {
    assertThat(call(OPERATOR, X, Methods.DELETE, "key").code()).isEqualTo(Code.OK);
    pass(pause);

    assertThat(call(ANN, X, "add", "key").code()).isEqualTo(Code.OK);
    call(OPERATOR, X, Methods.DELETE, "key");
    call(NOBODY, X, Methods.DELETE, "key");
    assertThat(totalOf(X)).isOne();
  }

  /** An old edge sends an operator's key bare, and an old host knows no rivals or markers. */
  enum Way {
    NEW,
    OLD_EDGE,
    OLD_HOST
  }

  @ParameterizedTest
  @CsvSource({
    "NEW,OLD_EDGE",
    "OLD_EDGE,NEW",
    "NEW,OLD_HOST",
    "OLD_HOST,NEW",
    "OLD_HOST,OLD_EDGE",
    "OLD_EDGE,OLD_HOST"
  })
  void operatorRetriesWhileBothVersionsRun_itGetsTheFirstResult(Way first, Way second) {
    for (String method : List.of(Methods.DELETE, Methods.END_QUARANTINE)) {
      for (boolean isTimed : List.of(true, false)) {
        String object = X + method.length() + isTimed;
        String key = newKey(isTimed);
        call(ANN, object, "add", "before");
        assertThat(operate(first, object, method, key).code()).isEqualTo(Code.OK);
        assertThat(call(ANN, object, "add", key).code()).isEqualTo(Code.OK);
        long total = totalOf(object);

        assertThat(operate(second, object, method, key).code()).isEqualTo(Code.OK);
        assertThat(totalOf(object)).isEqualTo(total);
      }
    }
  }

  private Result operate(Way way, String object, String method, String key) {
    bench.cluster.network.forger =
        (_, _, message) ->
            way != Way.NEW && message instanceof Call call && call.getMethod().equals(method)
                ? call.toBuilder()
                    .setKey(way == Way.OLD_EDGE ? key : call.getKey())
                    .clearRivalKey()
                    .clearMarkerKey()
                    .build()
                : message;
    return call(OPERATOR, object, method, key);
  }

  @ParameterizedTest
  @EnumSource(Pause.class)
  void operatorReusesTheKeyOfACallWithoutAToken_aRetryWithATokenIsStillRefused(Pause pause) {
    call(NOBODY, X, "add", "key");
    assertThat(call(OPERATOR, X, Methods.DELETE, "key").code()).isNotEqualTo(Code.OK);
    pass(pause);

    assertThat(call(ANN, X, "add", "key").code()).isEqualTo(Code.KEY_EXPIRED);
    assertThat(totalOf(X)).isOne();
  }

  @ParameterizedTest
  @EnumSource(Pause.class)
  void olderEdgeTookTheCallWithAToken_aRetryWithThatTokenUncheckedIsNotApplied(Pause pause) {
    letOlderEdgesTakeTokens();
    assertThat(call(ANN, X, "add", "key").code()).isEqualTo(Code.OK);
    pass(pause);

    CallerInfo unchecked = CallerInfo.newBuilder().setUnverifiedSubject("ann").build();
    assertThat(call(unchecked, X, "add", "key").code()).isEqualTo(Code.KEY_EXPIRED);
    assertThat(totalOf(X)).isOne();
  }

  private void letOlderEdgesTakeTokens() {
    bench.cluster.network.forger =
        (_, _, message) ->
            message instanceof Call call && call.hasCaller()
                ? call.toBuilder().clearRivalKey().clearMarkerKey().build()
                : message;
  }

  @Test
  void writerRetriesWithATokenThatOnlyReads_itGetsTheFirstResult() {
    call(ANN, X, "add", "first");

    assertThat(call(ANN_READING, X, "add", "first").value().toStringUtf8()).isEqualTo("1");
    assertThat(call(ANN_READING, X, "add", "second").code()).isEqualTo(Code.FORBIDDEN);
  }

  @Test
  void tokenMayOnlyRead_noCallWithAKeyStoresAnything() {
    bench.call(X, "add", Map.of());
    var socket = new Guest(bench.cluster, bench.cluster.edges.getFirst(), X, "");
    bench.world.runFor(2000);
    List<Message> stored = new ArrayList<>();
    bench.cluster.network.tap =
        message -> {
          if (commitsIn(message).findAny().isPresent()
              || (message instanceof Question question && question.hasCreateHome())) {
            stored.add(message);
          }
        };

    String tooOld = Keys.timed(Instant.ofEpochMilli(bench.nowMillis()).minus(Duration.ofDays(1)));
    List<Result> results = new ArrayList<>();
    for (String method : List.of("total", "add", "missing")) {
      for (String key : List.of(newKey(true), method, tooOld, "")) {
        results.add(call(ANN_READING, X, method, key));
        results.add(call(ANN_READING, "till/unused", method, key));
        socket.seat.call(method, ByteString.EMPTY, key, ANN_READING, results::add);
        socket.seat.call(method, json("{\"wrong\":1}"), key, ANN_READING, results::add);
      }
    }
    bench.world.runFor(2000);

    assertThat(stored).isEmpty();
    assertThat(results).hasSize(48);
    assertThat(results.getFirst().value().toStringUtf8()).isEqualTo("1");
  }

  @Test
  void tokenMayOnlyRead_itsSocketGivesAnUnusedNameNoHome() {
    var guest =
        new Guest(bench.cluster, bench.cluster.edges.getFirst(), "till/unused", "", ANN_READING);
    bench.world.runFor(2000);

    assertThat(guest.isAdmitted).isTrue();
    assertThat(bench.cluster.regionOf("till/unused")).isEmpty();
  }

  /** The turn makes a plain call, and calls are atomic by the time of its retry. */
  private void forwardInATurnThatIsLost(CallerInfo caller) {
    bench.cluster.setFormat(Formats.FIRST, bench.cluster.network.nodes.values());
    bench.call(X, "add", Map.of());
    bench.home = "c";
    bench.call("till/callee", "add", Map.of());
    bench.cluster.network.loses = message -> commitsIn(message).anyMatch(X::equals);
    SimNode edge = bench.cluster.edges.getFirst();
    Lane doomed = bench.cluster.laneOf(edge);
    FirstFormat.withOlderCallers(
        bench,
        () -> {
          doomed.call(new Client(), forward(caller), _ -> {});
          bench.world.runFor(900);
        });
    edge.kill();
    restartHosts();
    bench.cluster.network.loses = _ -> false;
    bench.world.runFor(10_000);
    assertThat(totalOf("till/callee")).isEqualTo(2);
  }

  private void pass(Pause pause) {
    switch (pause) {
      case NONE -> {}
      case UNTIL_ONLY_STORAGE_KNOWS -> bench.world.runFor(5000);
      case BEYOND_THE_WINDOW -> bench.world.runFor(2 * WINDOW.toMillis());
      case MOVE -> {
        lane.move(X, "c", _ -> {});
        bench.world.runFor(5000);
        assertThat(bench.cluster.regionOf(X)).isEqualTo("c");
      }
    }
  }

  private void restartHosts() {
    bench.cluster.hosts.forEach(SimNode::kill);
    bench.cluster.hosts.forEach(SimNode::start);
  }

  /**
   * The objects that commit something in this message, other than the record that a call waits for.
   */
  private static Stream<String> commitsIn(Message message) {
    return message instanceof Batch batch
        ? Batches.operationsOf(batch).stream()
            .filter(it -> it.hasCommit() && !it.getCommit().getKey().getIsUnfinished())
            .map(ProtoOperation::getObject)
        : Stream.empty();
  }

  private String newKey(boolean isTimed) {
    return isTimed ? Keys.timed(Instant.ofEpochMilli(bench.nowMillis())) : "order-1";
  }

  private long totalOf(String object) {
    return bench.call(object, "total", Map.of()).asLong();
  }

  private static Invocation forward(CallerInfo caller) {
    return invocation(caller, X, "forward", json("{\"to\":\"callee\"}"), "key");
  }

  private Result call(CallerInfo caller, String object, String method, String key) {
    List<Result> results = new ArrayList<>();
    lane.call(
        new Client(), invocation(caller, object, method, ByteString.EMPTY, key), results::add);
    while (results.isEmpty()) {
      bench.world.runFor(10);
    }
    return results.getFirst();
  }

  private static Invocation invocation(
      CallerInfo caller, String object, String method, ByteString arguments, String key) {
    return new Invocation(
        object, method, arguments, false, key, "a", false, caller, Tracing.UNTRACED);
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text);
  }
}
