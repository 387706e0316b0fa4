package io.tenure.simulation;

import static io.tenure.simulation.Actor.add;
import static io.tenure.simulation.Actor.call;
import static io.tenure.simulation.Actor.deed;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.legacy.ProtoBatch;
import io.tenure.legacy.ProtoCommit;
import io.tenure.legacy.ProtoOperation;
import io.tenure.simulation.Actor.Deed;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import io.tenure.wire.Call;
import io.tenure.wire.Methods;
import io.tenure.wire.Reply;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Status;
import io.tenure.wire.TransactionState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What leaves a turn that calls rests on a state that existed, and leaves it once. */
class TurnOutputTest {
  private static final Deed TOTAL = deed("total");
  private static final Deed NOTE = deed("note", "book");
  private static final Deed NAMED_NOTE = deed("note under a name", "book");
  private static final Deed TICKET = deed("ticket", "book");
  private static final Deed THROW_ONCE = deed("throw once", "attempts");
  private static final Deed GATE = deed("call briefly", "gate", add());

  private final Workbench bench = new Workbench(1, Duration.ofSeconds(90), Cashier.class);

  @BeforeEach
  void startTheObjects() {
    List.of("root", "older", "middle", "x", "y", "gate", "book").forEach(this::play);
  }

  @Test
  void aTurnLosesALock_itsRejectionRestsOnOneState() {
    Result result = loseAConflict(call("x", TOTAL), call("gate"), call("y", TOTAL), deed("reject"));

    assertThat(result.explanation().detail()).isEqualTo("11");
  }

  @Test
  void aCalleeLosesALock_itsRejectionRestsOnOneState() {
    Result result =
        loseAConflict(
            deed(
                "try", "middle", call("x", TOTAL), call("gate"), call("y", TOTAL), deed("reject")));

    assertThat(result.value().toStringUtf8()).isEqualTo("\"11\"");
  }

  @Test
  void aTurnLosesALock_itsIndependentCallRestsOnOneState() {
    loseAConflict(call("x", TOTAL), call("gate"), call("y", TOTAL), NOTE);

    assertThat(notes()).containsExactly("11");
  }

  @ParameterizedTest
  @ValueSource(strings = {"now", "id", "effect"})
  void aTurnLosesAConflict_whatItAndItsCalleesPassedOnStaysTheSame(String kind) {
    Deed draw = deed(kind);
    Deed note = kind.equals("now") ? NAMED_NOTE : NOTE;
    Result result =
        loseAConflict(draw, note, call("x", draw), note, call("middle", draw, note, call("gate")));

    assertThat(result.code()).isEqualTo(Code.OK);
    assertThat(notes()).hasSize(3);
  }

  @Test
  void aCalleesAnswerIsLost_itsCallerGetsAnotherTicket() {
    bench.cluster.network.loses =
        it -> it instanceof Reply reply && reply.getProgress().getKeyedCallsCount() > 0;

    assertThat(play("root", deed("try", "middle", TICKET), TICKET)).isEqualTo("timeout2");
  }

  @Test
  void aRetrySpellsItsKeyAnotherWay_aCalleeDrawsTheSameId() {
    Map<String, ?> script =
        script(call("middle", deed("id"), NOTE), deed("read id", "x"), NOTE, GATE);
    holdCallsTo("gate");
    assertThat(bench.await("cashier/root", "play", script, "key").code().word).isEqualTo("timeout");
    holdCallsTo("nobody");

    assertThat(bench.await("cashier/root", "play", script, "\"key\"").code()).isEqualTo(Code.OK);
    assertThat(notes()).hasSize(2);
  }

  @Test
  void aCallerCatchesAResultThatItCannotRead_nothingIsSaved() {
    Result result = bench.await("cashier/root", "chargeOrElsePay", Map.of("card", "x"), "key");

    assertThat(result.code()).isEqualTo(Code.OBJECT_FAILED);
    assertThat(play("root", TOTAL, call("x", TOTAL))).isEqualTo("00");
  }

  @Test
  void aFinallyBlockReadsTheClock_itShowsTheTimeAfterTheCall() {
    bench.home = "c";

    assertThat(bench.call("cashier/root", "millisOfACall", Map.of("callee", "far")).asLong())
        .isPositive();
  }

  @Test
  void aCalleesFinallyBlockReadsTheClock_itShowsTheTimeAfterTheCallAndAbortsNothing() {
    bench.home = "c";
    play("far");
    Deed timed = deed("time", "far");

    // The root's own independent call comes first, so the callee need not abort to ask for keys.
    play("root", TICKET, call("middle", timed, timed, timed));

    assertThat(notesOf("middle")).map(Long::valueOf).hasSize(3).allMatch(millis -> millis > 0);
    assertThat(bench.cluster.meters.counter("tenure.host.transaction.conflicts").count()).isZero();
  }

  @Test
  void anAnswerIsCachedInAPlainField_everyTurnSucceeds() {
    for (int turn = 1; turn <= 3; turn++) {
      assertThat(play("root", deed("cache", "y"), call("x", add(), TOTAL))).isEqualTo("" + turn);
    }
  }

  @Test
  void aTurnSetsHundredsOfAlarms_theirTableCountsOnce() {
    Result result = bench.await("cashier/root", "setAlarms", Map.of("count", 400), "key");

    assertThat(result.code()).as(result.value().toStringUtf8()).isEqualTo(Code.OK);
  }

  @Test
  void aTurnHasReadTheClock300Times_itsNextReadingIsTheSameInEachRun() {
    play("root", deed("stamp"), deed("now"), NAMED_NOTE);

    assertThat(notes()).hasSize(1);
  }

  @Test
  void oneCallEmitsAndTheNextDeletes_onlyLaterEventsAreSaved() {
    List<ProtoCommit> deletions = new ArrayList<>();
    bench.cluster.network.forger =
        (_, _, message) -> {
          if (message instanceof Batch batch) {
            Batches.operationsOf(batch).stream()
                .map(ProtoOperation::getCommit)
                .filter(ProtoCommit::getDeletesObject)
                .forEach(deletions::add);
          }
          return message;
        };

    assertThat(
            play(
                "root",
                call("x", deed("emit")),
                call("x", deed("delete")),
                call("x", deed("emit"))))
        .isEqualTo("12");
    assertThat(play("x", deed("emit"))).isEqualTo("3");
    assertThat(deletions.getFirst().getEventsCount()).isOne();
    assertThat(deletions.getFirst().getSkipsEventsThrough()).isOne();
  }

  @Test
  void oneCallDeletesSilentlyAndTheNextEmits_aSubscriberIsReset() {
    Guest guest = followThrough(call("x", deed("delete")), call("x", deed("emit")));

    assertThat(guest.resets).containsExactly(2L);
    assertThat(play("x", deed("emit"))).isEqualTo("4");
  }

  @Test
  void oneCallDeletesAndEmits_aSubscriberGetsOnlyTheEvent() {
    Guest guest = followThrough(call("x", deed("delete"), deed("emit")));

    assertThat(guest.resets).isEmpty();
    assertThat(guest.events).isEqualTo(2);
  }

  private Guest followThrough(Deed... deeds) {
    play("x", deed("emit"));
    var guest = new Guest(bench.cluster, bench.cluster.edges.getFirst(), "cashier/x", "");
    bench.world.runFor(3000);
    play("root", deeds);
    bench.world.runFor(3000);
    return guest;
  }

  @ParameterizedTest
  @ValueSource(strings = {"key", "\"key\""})
  void allHostsRestartBetweenTwoAttempts_eachIndependentCallAppliesOnce(String key) {
    Map<String, ?> script = script(TICKET, call("middle", TICKET, deed("id"), NOTE), TICKET, GATE);
    holdCallsTo("gate");
    assertThat(bench.await("cashier/root", "play", script, key).code().word).isEqualTo("timeout");
    bench.restartHosts();
    assertThat(bench.await("cashier/root", "play", script, key).code().word).isEqualTo("timeout");
    holdCallsTo("nobody");

    assertThat(bench.await("cashier/root", "play", script, key).code()).isEqualTo(Code.OK);
    assertThat(notes()).hasSize(4);
  }

  @Test
  void anIndependentCallPassesTheTime_aRetryAppliesItOnce() {
    Map<String, ?> script = script(deed("now"), NAMED_NOTE, GATE);
    holdCallsTo("gate");
    assertThat(bench.await("cashier/root", "play", script, "key").code().word).isEqualTo("timeout");
    holdCallsTo("nobody");
    bench.restartHosts();

    assertThat(bench.await("cashier/root", "play", script, "key").code()).isEqualTo(Code.OK);
    assertThat(notes()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"send", "alarm", "hook"})
  void allHostsRestartWhileSavedWorkIsHalfDone_eachIndependentCallAppliesOnce(String kind) {
    holdCallsTo("gate");
    Deed nested = deed("call independently", "x", deed("id"), NOTE, GATE);
    play("older", deed(kind, "root", TICKET, call("middle", TICKET, nested)));
    bench.world.runFor(5000);
    assertThat(notes()).hasSize(3);

    bench.restartHosts();
    holdCallsTo("nobody");
    bench.world.runFor(60_000);

    assertThat(play("gate", TOTAL)).isEqualTo("1");
    assertThat(notes()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"send", "alarm", "hook", "call independently"})
  void aCalleesAnswerIsLostInAnyKindOfTurn_itsCallerGetsAnotherTicket(String kind) {
    bench.cluster.network.loses =
        it -> it instanceof Reply reply && reply.getProgress().getKeyedCallsCount() > 0;

    play("older", deed(kind, "root", deed("try", "middle", TICKET), TICKET));
    bench.world.runFor(10_000);

    assertThat(notes()).hasSize(2);
  }

  @Test
  void anAlarmHasThrownAndACalleesAnswerIsLost_theAlarmGetsAnotherTicket() {
    bench.cluster.network.loses =
        it -> it instanceof Reply reply && reply.getProgress().getKeyedCallsCount() > 0;

    play("root", deed("alarm", THROW_ONCE, deed("try", "middle", TICKET), TICKET, add()));
    bench.world.runFor(20_000);

    assertThat(play("root", TOTAL)).isEqualTo("1");
    assertThat(notes()).hasSize(2);
  }

  @Test
  void anAlarmHasThrownAndLosesAConflict_itsCalleesCallWithTheTimeAppliesOnce() {
    loseAConflictWithin(
        10_000, deed("alarm", THROW_ONCE, call("x", deed("now"), NAMED_NOTE), call("gate"), add()));

    assertThat(play("root", TOTAL)).isEqualTo("1");
    assertThat(notes()).hasSize(1);
  }

  @Test
  void aRetryCallsACalleeInAnotherOrder_itsIndependentCallsApplyOnce() {
    Deed payAnn = call("middle", deed("say", "ann"), NOTE);
    Deed payBob = call("middle", deed("say", "bob"), NOTE);
    Map<String, ?> script = script(deed("in the order of", "x", payAnn, payBob), GATE);
    holdCallsTo("gate");
    assertThat(bench.await("cashier/root", "play", script, "key").code().word).isEqualTo("timeout");
    holdCallsTo("nobody");
    // This stands for another JVM, which goes through a set in another order.
    play("x", add());

    assertThat(bench.await("cashier/root", "play", script, "key").code()).isEqualTo(Code.OK);
    assertThat(notes()).containsExactly("ann", "bob");
  }

  @Test
  void aRetryHasAnotherCalleeMakeALikeCall_thatGetsItsOwnAnswer() {
    Deed throughMiddle = call("middle", TICKET, GATE);
    Deed throughY = call("y", TICKET, GATE);
    Map<String, ?> script = script(deed("in the order of", "x", throughMiddle, throughY));
    holdCallsTo("gate");
    assertThat(bench.await("cashier/root", "play", script, "key").code().word).isEqualTo("timeout");
    play("x", add());

    assertThat(bench.await("cashier/root", "play", script, "key").code().word).isEqualTo("timeout");
    assertThat(notes()).containsExactly("ticket", "ticket");
  }

  @Test
  void aCalleesCallIsAnnouncedButNeverSent_itsRootsCallAppliesOnce() {
    Map<String, ?> script = script(deed("try", "middle", TICKET), TICKET, GATE);
    bench.cluster.network.loses =
        it ->
            (it instanceof Reply reply
                    && reply.getTransactionState() == TransactionState.TRANSACTION_OPEN)
                || (it instanceof Reply abort
                    && abort.getStatus() == Status.ABORTED
                    && !abort.getProgress().getWantsRootKeys())
                || (it instanceof Call call && call.getObject().equals("cashier/gate"));
    assertThat(bench.await("cashier/root", "play", script, "key").code().word).isEqualTo("timeout");
    assertThat(notes()).hasSize(1);
    holdCallsTo("middle");

    assertThat(bench.await("cashier/root", "play", script, "key").code()).isEqualTo(Code.OK);
    assertThat(notes()).hasSize(1);
  }

  @Test
  void aMessageReadsIdsIndependently_eachIsAnother() {
    Deed read = deed("note an id", "x");
    play("older", deed("send", "root", read, read, read));
    bench.world.runFor(5000);

    assertThat(notesOf("root")).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void answersAreLostAtTwoDepths_eachCallGetsItsOwnTicket() {
    bench.cluster.network.loses =
        it -> it instanceof Reply reply && reply.getProgress().getKeyedCallsCount() > 0;
    Deed deep = deed("try", "middle", TICKET, call("x", TICKET));

    assertThat(play("root", deep, deed("try", "y", TICKET), TICKET)).isEqualTo("timeouttimeout4");
  }

  @Test
  void aCalleesFirstAnswerIsLostAndItsCallIsSentAgain_itDrawsOneTicket() {
    List<Reply> lost = new ArrayList<>();
    bench.cluster.network.loses =
        it ->
            it instanceof Reply reply
                && reply.getProgress().getKeyedCallsCount() > 0
                && lost.add(reply);
    List<Result> results = new ArrayList<>();
    bench.send("cashier/root", "play", script(call("middle", TICKET), TICKET), "key", results::add);
    bench.world.runFor(1500);
    assertThat(lost).hasSize(1);
    holdCallsTo("nobody");
    // A turn's call is sent again only once its link has broken.
    List<SimNode> hosts = bench.cluster.hosts;
    hosts.forEach(one -> hosts.forEach(other -> bench.cluster.network.reset(one, other)));
    bench.world.runFor(10_000);

    assertThat(results).extracting(it -> it.value().toStringUtf8()).containsExactly("\"12\"");
  }

  @Test
  void aHalfDoneAlarmIsSetToItsOwnTime_itsIndependentCallAppliesOnce() {
    holdCallsTo("gate");
    play("root", deed("alarm", TICKET, GATE));
    bench.world.runFor(2000);
    play("root", deed("set again"));
    holdCallsTo("nobody");
    bench.world.runFor(30_000);

    assertThat(play("gate", TOTAL)).isEqualTo("1");
    assertThat(notes()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"clear and set", "postpone and set"})
  void aHalfDoneAlarmIsChangedAndSetBack_itsIndependentCallAppliesOnce(String way) {
    holdCallsTo("gate");
    play("root", deed("alarm", TICKET, GATE));
    bench.world.runFor(2000);
    play("root", deed(way));
    holdCallsTo("nobody");
    bench.world.runFor(30_000);

    assertThat(play("gate", TOTAL)).isEqualTo("1");
    assertThat(notes()).hasSize(1);
  }

  @Test
  void twoCallsClearAndSetAHalfDoneAlarm_itsIndependentCallAppliesOnce() {
    holdCallsTo("gate");
    play("root", deed("alarm", TICKET, GATE), deed("arm"));
    bench.world.runFor(2000);
    play("older", call("root", deed("disarm")), call("root", deed("arm")));
    holdCallsTo("nobody");
    bench.world.runFor(30_000);

    assertThat(play("gate", TOTAL)).isEqualTo("1");
    assertThat(notes()).hasSize(1);
  }

  @Test
  void oneCallDeletesTheObjectAndAnotherSetsItsHalfDoneAlarm_thatIsAnotherAlarm() {
    holdCallsTo("gate");
    play("root", deed("alarm", TICKET, GATE), deed("arm"));
    bench.world.runFor(2000);
    play(
        "older",
        call("root", deed("delete")),
        call("root", deed("alarm", TICKET, GATE), deed("arm")));
    holdCallsTo("nobody");
    bench.world.runFor(30_000);

    assertThat(notes()).hasSize(2);
  }

  @Test
  void anAlarmThatThrowsIsSetToItsOwnTime_eachAttemptMakesANewCall() {
    play("root", deed("alarm", TICKET, deed("reject")));
    bench.world.runFor(200_000);

    for (int i = 0; i < 3; i++) {
      int before = notes().size();
      play("root", deed("set again"));
      bench.world.runFor(600);
      assertThat(notes()).hasSize(before + 1);
    }
  }

  @Test
  void aQuarantineComesBetweenTwoAttemptsAtAnAlarm_itsIndependentCallAppliesOnce() {
    holdCallsTo("gate");
    play("root", deed("alarm", TICKET, GATE));
    bench.world.runFor(2000);
    String refusal = "";
    for (int i = 0; i < 10 && !refusal.contains("quarantine"); i++) {
      refusal =
          bench.await("cashier/root", "play", script(deed("exhaust")), "").value().toStringUtf8();
    }
    assertThat(refusal).contains("quarantine");

    holdCallsTo("nobody");
    bench.world.runFor(300_000);

    assertThat(play("gate", TOTAL)).isEqualTo("1");
    assertThat(notes()).hasSize(1);
  }

  @Test
  void anEffectAlwaysThrowsATimeout_itsHookHearsOfThat() {
    play("root", deed("late effect", add()));
    bench.world.runFor(120_000);

    assertThat(play("root", TOTAL)).isEqualTo("1");
  }

  @Test
  void independentCallsOnlyRead_aRejectionSaysThatNothingWasApplied() {
    Deed read = deed("read independently", "x");

    Result result =
        bench.await(
            "cashier/root", "play", script(read, call("middle", read), deed("reject")), "key");

    assertThat(result.code()).isEqualTo(Code.REJECTED);
    assertThat(result.mayHaveApplied()).isFalse();
  }

  @Test
  void aMethodThatReadsHereWritesOnItsHost_itIsCalledAgainAsAWrite() {
    bench.cluster.network.forger =
        (_, _, message) ->
            message instanceof Call call && call.hasOrigin() && call.getMethod().equals("total")
                ? call.toBuilder()
                    .setMethod("note")
                    .setArguments(ByteString.copyFromUtf8("{\"text\":\"once\"}"))
                    .build()
                : message;

    assertThat(play("root", deed("read independently", "book"))).isEqualTo("1");
    assertThat(notes()).containsExactly("once");
  }

  @Test
  void aCalleeNeedsSevenSeconds_itsCallSucceeds() {
    bench.cluster.network.hasHiccups = false;
    bench.home = "c";
    play("far");
    Deed[] work = Collections.nCopies(80, call("far", add())).toArray(Deed[]::new);
    long startMillis = bench.nowMillis();

    play("root", call("middle", work));

    assertThat(bench.nowMillis() - startMillis).isGreaterThan(7000);
    assertThat(play("far", TOTAL)).isEqualTo("80");
  }

  @Test
  void aPromiseCannotBeRead_theCalleeAnswersNobody() {
    bench.cluster.network.forger =
        (_, _, message) -> message instanceof Batch batch ? withDamagedPromises(batch) : message;
    bench.cluster.network.loses =
        it ->
            it instanceof Call call
                && List.of(Methods.VERDICT, Methods.INQUIRE).contains(call.getMethod());
    play("root", call("x", add()));
    bench.restartHosts();
    holdCallsTo("nobody");

    assertThat(bench.await("cashier/x", "total", Map.of(), "").code().isRetryable()).isTrue();
  }

  private static Batch withDamagedPromises(Batch batch) {
    ProtoBatch.Builder damaged = Batches.open(batch);
    damaged.getOperationsBuilderList().stream()
        .filter(ProtoOperation.Builder::hasCommit)
        .flatMap(it -> it.getCommitBuilder().getWritesBuilderList().stream())
        .filter(row -> row.hasValue() && row.getKey().byteAt(0) == StateKeys.PREPARED)
        .forEach(row -> row.setValue(row.getValue().substring(0, 3)));
    return Batches.flat(damaged.build());
  }

  /**
   * The root stops at its call of "gate", which an older turn has locked. That turn then adds one
   * to both "x" and "y", and so takes away any lock that the root has there.
   */
  private Result loseAConflict(Deed... script) {
    return loseAConflictWithin(1000, script);
  }

  /** The conflict must be over so long after the root's answer. */
  private Result loseAConflictWithin(int millis, Deed... script) {
    List<Result> results = new ArrayList<>();
    boolean[] isAtGate = {false};
    bench.cluster.network.forger =
        (_, _, message) -> {
          if (!(message instanceof Call call) || !call.getOrigin().hasTransaction()) {
            return message;
          }
          boolean isOlder = call.getOrigin().getObject().equals("cashier/older");
          boolean isToGate = call.getObject().equals("cashier/gate");
          isAtGate[0] |= isToGate && !isOlder;
          // A host turns away a call for an unknown shard, and its sender tries again.
          return isOlder && !isToGate && !isAtGate[0]
              ? call.toBuilder().setShard(999).build()
              : call;
        };
    bench.send(
        "cashier/older",
        "play",
        script(call("gate"), call("x", add()), call("y", add())),
        "",
        results::add);
    bench.world.runFor(500);
    Result result = bench.await("cashier/root", "play", script(script), "key");
    bench.world.runFor(millis);
    assertThat(results).extracting(Result::code).containsExactly(Code.OK);
    assertThat(bench.cluster.meters.counter("tenure.host.transaction.conflicts").count())
        .isPositive();
    return result;
  }

  private void holdCallsTo(String name) {
    bench.cluster.network.loses =
        it -> it instanceof Call call && call.getObject().equals("cashier/" + name);
  }

  private String play(String name, Deed... script) {
    return bench.call("cashier/" + name, "play", script(script)).asString();
  }

  private List<String> notes() {
    return notesOf("book");
  }

  private List<String> notesOf(String name) {
    return bench
        .call("cashier/" + name, "notes", Map.of())
        .valueStream()
        .map(JsonNode::asString)
        .toList();
  }

  private static Map<String, ?> script(Deed... script) {
    return Map.of("script", List.of(script));
  }
}
