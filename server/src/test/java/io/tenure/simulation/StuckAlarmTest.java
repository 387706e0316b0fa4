package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.Alarm;
import io.tenure.api.CallFailed;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ObjectRef;
import io.tenure.api.Presence;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An alarm that cannot finish its calls changes nothing, and its object goes on taking writes. */
class StuckAlarmTest {
  /** Its alarm adds to a far object, in one of several ways. */
  public static class Herald extends DurableObject {
    private final Cell<String> way = cell("way", "");
    private final Cell<Long> sum = cell("sum", 0L);
    private final Cell<Long> alarms = cell("alarms", 0L);
    private final Cell<String> quoting = cell("quoting", "");

    public void begin(String way) {
      this.way.set(way);
      setAlarm("tell", now());
    }

    @Override
    protected void onAlarm(Alarm alarm) {
      switch (way.get()) {
        case "many calls" -> callOften();
        case "short timeout" -> herald("far").within(Duration.ofMillis(20)).call(Herald::add, 1L);
        case "slow callee" -> herald("near").call(Herald::callOften);
        case "failing callee" -> herald("near").call(Herald::passSumAndFail);
        case "no such type" -> object("gone", "x").call("add", Map.of());
        case "then fails" -> passSumAndFail();
        case "default price" -> herald("far").call(Herald::add, priceOrDefault());
        default -> herald("far").call(Herald::add, 1L);
      }
      alarms.update(it -> it + 1);
    }

    public void callOften() {
      for (int i = 0; i < 100; i++) {
        herald("far").call(Herald::add, 1L);
      }
    }

    public void passSumAndFail() {
      herald("far").call(Herald::add, sum.get());
      herald("price").call(Herald::check);
    }

    private long priceOrDefault() {
      try {
        return herald("price").call(Herald::price);
      } catch (Rejected | CallFailed _) {
        return 5;
      }
    }

    @ReadOnly
    public long price() {
      check();
      return 7;
    }

    public void check() {
      switch (quoting.get()) {
        case "rejects" -> throw new Rejected("no price yet");
        case "fails" -> throw new IllegalStateException("a fault");
        default -> {}
      }
    }

    public void setQuoting(String quoting) {
      this.quoting.set(quoting);
    }

    public void add(long amount) {
      sum.update(it -> it + amount);
    }

    @ReadOnly
    public long count(String what) {
      return Map.of("sum", sum, "alarms", alarms).get(what).get();
    }

    private ObjectRef<Herald> herald(String name) {
      return object(Herald.class, name);
    }
  }

  /** Its other alarms call nobody, and note what they were told. */
  public static final class Diary extends Herald {
    private final Cell<String> rung = cell("rung", "");

    public void remindSoon() {
      setAlarm("first", now().plusSeconds(3));
      setAlarm("second", now().plusSeconds(3));
    }

    @Override
    protected void onAlarm(Alarm alarm) {
      if (alarm.name().equals("tell")) {
        super.onAlarm(alarm);
      } else {
        rung.update(it -> it + alarm.name() + ":" + alarm.attempt() + " ");
      }
    }

    @ReadOnly
    public String rung() {
      return rung.get();
    }
  }

  public static final class Hall extends Herald {
    private final Cell<Long> joins = cell("joins", 0L);

    @Override
    protected void onPresence(Presence change) {
      joins.update(it -> it + change.joined().size());
    }

    @ReadOnly
    public long joins() {
      return joins.get();
    }
  }

  private static final String HALL = "hall/x";
  private static final String X = "herald/x";
  private static final String NEAR = "herald/near";
  private static final String FAR = "herald/far";
  private static final String PRICE = "herald/price";

  private final Workbench bench = new Workbench(1, Herald.class, Hall.class, Diary.class);
  private final SimNetwork network = bench.cluster.network;
  private final CallWatch calls = new CallWatch(network);

  /** A round trip between these two regions takes 150 ms. */
  @BeforeEach
  void placeTheObjects() {
    bench.home = "b";
    List.of(X, NEAR, PRICE).forEach(this::addOne);
    bench.home = "c";
    bench.call(FAR, "add", Map.of("amount", 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"many calls", "short timeout"})
  void alarmIsShortOfTime_aWriteWaitsForOneAttemptAtMost(String way) {
    begin(way);

    assertThat(secondsUntilAWriteIsTaken()).isLessThanOrEqualTo(10);
    assertThat(count(FAR, "sum")).isEqualTo(100 * count(X, "alarms"));
  }

  @Test
  void calleeNeverHasTimeToFinish_aWriteWaitsForOneAttemptAtMost() {
    begin("slow callee");

    assertThat(secondsUntilAWriteIsTaken()).isLessThanOrEqualTo(5);
    assertThat(calls.returned()).contains(FAR + " add");
    assertThat(count(FAR, "sum")).isZero();
    for (int i = 0; i < 10; i++) {
      bench.world.runFor(30_000);
      assertThat(addOne(X).code()).isEqualTo(Code.OK);
    }
  }

  @Test
  void secondCalleeFailsForGood_aClientThatWritesRarelyIsNotRefusedEveryTime() {
    setQuoting("fails");
    begin("then fails");

    for (int i = 0; i < 2; i++) {
      bench.world.runFor(Duration.ofMinutes(16).toMillis());
      assertThat(bench.await(X, "add", Map.of("amount", 0), "").code()).isEqualTo(Code.OK);
    }
  }

  @Test
  void otherAlarmsAreDue_theyRingInOrderAsFirstAttempts() {
    String diary = "diary/x";
    bench.home = "b";
    loseAnswersOf(Set.of(FAR));
    bench.call(diary, "remindSoon", Map.of());
    bench.call(diary, "begin", Map.of("way", "one call"));
    bench.world.runFor(150_000);

    network.loses = _ -> false;
    bench.world.runFor(15_000);

    assertThat(bench.call(diary, "rung", Map.of()).asString()).isEqualTo("first:1 second:1 ");
  }

  @Test
  void calleesTypeDoesNotExist_writesGoOn() {
    begin("no such type");

    assertThat(addOne(X).code()).isEqualTo(Code.OK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rejects", "fails", "is silent"})
  void alarmCatchesTheFailureOfARead_onlyTheLastAttemptsPriceIsPaid(String quoting) {
    setQuoting(quoting);
    loseAnswersOf(quoting.equals("is silent") ? Set.of(FAR, PRICE) : Set.of(FAR));
    begin("default price");
    bench.world.runFor(5000);
    assertThat(calls.returned()).contains(FAR + " add");
    assertThat(count(FAR, "sum")).isZero();
    setQuoting("");
    loseAnswersOf(Set.of(FAR));
    bench.world.runFor(15_000);
    network.loses = _ -> false;
    bench.world.runFor(60_000);

    assertThat(count(X, "alarms")).isOne();
    assertThat(count(FAR, "sum")).isEqualTo(7);
  }

  @Test
  void calleeFailsAfterACallAndItsStateChanges_theAlarmSucceedsWithTheNewState() {
    setQuoting("fails");
    begin("failing callee");
    assertThat(calls.returned()).contains(FAR + " add");
    assertThat(addOne(NEAR).code()).isEqualTo(Code.OK);
    setQuoting("");
    bench.world.runFor(120_000);

    assertThat(count(X, "alarms")).isOne();
    assertThat(count(FAR, "sum")).isEqualTo(2);
  }

  @Test
  void writeArrivesMeanwhile_itIsTaken_andARepeatOfAnEarlierOneGetsItsResult() {
    assertThat(bench.await(X, "add", Map.of("amount", 1), "early").code()).isEqualTo(Code.OK);
    loseAnswersOf(Set.of(FAR));
    begin("one call");

    Result write = addOne(X);
    Result repeat = bench.await(X, "add", Map.of("amount", 1), "early");
    network.loses = _ -> false;
    bench.world.runFor(30_000);

    assertThat(write.code()).isEqualTo(Code.OK);
    assertThat(repeat.code()).isEqualTo(Code.OK);
    assertThat(count(X, "sum")).isEqualTo(3);
  }

  @Test
  void socketJoinsMeanwhile_theHookIsToldOnce() {
    loseAnswersOf(Set.of(FAR));
    bench.call(HALL, "begin", Map.of("way", "one call"));
    bench.world.runFor(2000);
    var visitor = new Visitor(bench.cluster, bench.cluster.edges.getFirst(), HALL, false);
    bench.world.runFor(30_000);
    assertThat(visitor.isHere()).isTrue();
    assertThat(bench.call(HALL, "joins", Map.of()).asLong()).isOne();
    network.loses = _ -> false;
    bench.world.runFor(15_000);

    assertThat(bench.call(HALL, "joins", Map.of()).asLong()).isOne();
  }

  @Test
  void socketKeepsCallingMeanwhile_allItsCallsApply() {
    SimNode edge = bench.cluster.edges.getFirst();
    var socket = new SimSocket(X, edge, OptionalLong.empty(), 0);
    socket.seat = bench.cluster.laneOf(edge).join(X, "b", OptionalLong.empty(), socket);
    loseAnswersOf(Set.of(FAR));
    begin("one call");
    List<Code> codes = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      ByteString arguments = ByteString.copyFromUtf8("{\"amount\":1}");
      socket.seat.call("add", arguments, "", result -> codes.add(result.code()));
      bench.world.runFor(1000);
      network.loses = i < 20 ? network.loses : _ -> false;
    }
    bench.world.runFor(15_000);

    assertThat(codes).hasSize(30).containsOnly(Code.OK);
    assertThat(count(X, "sum")).isEqualTo(1 + codes.stream().filter(Code.OK::equals).count());
  }

  private void begin(String way) {
    bench.call(X, "begin", Map.of("way", way));
    bench.world.runFor(2000);
  }

  private long secondsUntilAWriteIsTaken() {
    long startMillis = bench.nowMillis();
    while (addOne(X).code() != Code.OK && bench.nowMillis() - startMillis < 700_000) {
      bench.world.runFor(2000);
    }
    return (bench.nowMillis() - startMillis) / 1000;
  }

  private void loseAnswersOf(Set<String> callees) {
    Set<Long> ids = new HashSet<>();
    network.loses =
        message -> {
          if (message instanceof Call call
              && call.hasOrigin()
              && callees.contains(call.getObject())) {
            ids.add(call.getId());
          }
          return message instanceof Reply reply
              && reply.getEpoch() != 0
              && ids.contains(reply.getId());
        };
  }

  private Result addOne(String object) {
    return bench.await(object, "add", Map.of("amount", 1), "");
  }

  private void setQuoting(String quoting) {
    bench.call(PRICE, "setQuoting", Map.of("quoting", quoting));
  }

  private long count(String object, String what) {
    return bench.call(object, "count", Map.of("what", what)).asLong();
  }
}
