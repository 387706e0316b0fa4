package io.tenure.simulation;

import static io.tenure.simulation.BillingBench.PAYER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableObject;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a caller is told about a turn that has called others is true. */
class TrueAnswersTest {
  /** It makes its call only in the first run of its turn. */
  public static final class Fickle extends DurableObject {
    static final AtomicBoolean CALLS = new AtomicBoolean();

    public void draw() {
      if (CALLS.getAndSet(false)) {
        object(Dialer.class, "bank").call(Dialer::add, 1L);
      }
    }
  }

  private static final String ACCOUNT = "biller/account";

  private final BillingBench billing = new BillingBench(Duration.ofHours(1));

  @ParameterizedTest
  @CsvSource({
    "plain, payer, rejects",
    "plain, payer, throws",
    "through broker, broker, rejects",
    "through broker, broker, throws",
    "plain, account, rejects",
    "through broker, account, throws",
    "only read, account, calm"
  })
  void turnFailsAfterACall_itsClientAndARepeatAreToldThatNoObjectChanged(
      String style, String failing, String mood) {
    billing.setMood(failing, mood);
    if (style.equals("only read")) {
      assertThat(billing.bench.await(PAYER, "bill", Map.of("style", style), "key").code())
          .isEqualTo(Code.REJECTED);
    }

    for (int attempt = 0; attempt < 2; attempt++) {
      Result result = billing.bill(style, "key");
      assertThat(result.code()).isIn(Code.REJECTED, Code.OBJECT_FAILED);
      assertThat(result.mayHaveApplied()).isFalse();
    }
    assertThat(billing.notesOf("account")).isEmpty();
  }

  @Test
  void earlierAttemptMadeACallThatThisOneLeavesOut_theRejectionSaysThatNothingStays() {
    billing.loseAnswersFromCharge(1);
    assertThat(billing.bill("unless calm", "key").code()).isEqualTo(Code.TIMEOUT);
    billing.mendNetwork();
    billing.ownerOf("payer").kill();
    billing.world.runFor(10_000);
    billing.setMood("payer", "calm");

    Result result = billing.bill("unless calm", "key");

    assertThat(billing.notesOf("account")).isEmpty();
    assertThat(result.code()).isEqualTo(Code.REJECTED);
    assertThat(result.mayHaveApplied()).isFalse();
  }

  @Test
  void keyedTurnsCallTimesOutAtTheOutputGate_itNeverLeavesAndTheRetryAppliesOnce() {
    SimNode owner = billing.ownerOf("payer");
    long epoch = billing.bench.await(PAYER, "notes", Map.of(), "").epoch();
    billing.bench.cluster.stores.forEach(SimNode::freeze);
    // An atomic call saves nothing beforehand, so this write is what keeps it at the gate.
    billing.bench.send(PAYER, "setMood", Map.of("mood", ""), "", _ -> {});
    billing.world.runFor(100);
    billing.bench.send(PAYER, "bill", Map.of("style", "plain"), "key", _ -> {});
    billing.world.runFor(6000);
    // The edge may send the call again before it hears the answer, and that would be the retry.
    billing.network.loses = it -> it instanceof Call call && call.getMethod().equals("bill");
    billing.bench.cluster.stores.forEach(SimNode::thaw);
    billing.world.runFor(10_000);
    billing.mendNetwork();

    Result read = billing.bench.await(PAYER, "notes", Map.of(), "");
    assertThat(read.owner()).isEqualTo(owner.id());
    assertThat(read.epoch()).as("the same activation has seen the gate open").isEqualTo(epoch);
    assertThat(billing.notesOf("account")).isEmpty();
    assertThat(billing.bill("plain", "key").code()).isEqualTo(Code.OK);
    assertThat(billing.notesOf("account")).containsExactly("plain");
  }

  @Test
  void keyedTurnsCallTimesOutAtTheOutputGate_andNoResendIsLost_itAppliesOnce() {
    var calls = new CallWatch(billing.network);
    long epoch = billing.bench.await(PAYER, "notes", Map.of(), "").epoch();
    billing.bench.cluster.stores.forEach(SimNode::freeze);
    billing.bench.send(PAYER, "setMood", Map.of("mood", ""), "", _ -> {});
    billing.world.runFor(100);
    billing.bench.send(PAYER, "bill", Map.of("style", "plain"), "key", _ -> {});
    billing.world.runFor(6000);
    assertThat(calls.hostOf(PAYER)).as("no call has left").isNull();
    billing.bench.cluster.stores.forEach(SimNode::thaw);
    billing.world.runFor(10_000);

    assertThat(billing.bench.await(PAYER, "notes", Map.of(), "").epoch()).isEqualTo(epoch);
    assertThat(billing.bill("plain", "key").code()).isEqualTo(Code.OK);
    assertThat(billing.notesOf("account")).containsExactly("plain");
  }

  @Test
  void turnLeavesOutItsCallWhenItRunsAgain_itFails() {
    var bench = new Workbench(1, Fickle.class, Dialer.class);
    Fickle.CALLS.set(true);

    Result result = bench.await("fickle/x", "draw", Map.of(), "");

    assertThat(result.code()).isEqualTo(Code.OBJECT_FAILED);
    assertThat(result.explanation().detail()).contains("left out its call to add of dialer/bank");
    assertThat(result.mayHaveApplied()).isFalse();
    assertThat(bench.call("dialer/bank", "get", Map.of()).asLong()).isZero();
  }

  @Test
  void callsCrossAndOneTurnStartsAfresh_aDelayedCopyIsNotApplied() {
    List<Call> charges = new ArrayList<>();
    billing.network.tap =
        message -> {
          if (message instanceof Call call && call.getMethod().equals("charge")) {
            charges.add(call);
          }
        };
    // A host turns away a call for an unknown shard, so neither arrives until both have been made.
    Set<String> callers = new HashSet<>();
    billing.network.forger =
        (_, _, message) -> {
          if (message instanceof Call call && call.getOrigin().hasAge()) {
            callers.add(call.getOrigin().getObject());
            return callers.size() < 2 ? call.toBuilder().setShard(999).build() : call;
          }
          return message;
        };
    billing.bench.send(PAYER, "bill", Map.of("style", "or give up"), "key", _ -> {});
    billing.bench.send(ACCOUNT, "consult", Map.of("other", "payer"), "", _ -> {});
    billing.world.runFor(3000);
    assertThat(conflicts()).isPositive();
    assertThat(billing.notesOf("payer")).containsExactly("or give up");

    Call copy = charges.getLast().toBuilder().setId(-1).setTimeLeftMillis(0).build();
    Address owner = Address.host(billing.ownerOf("account").id());
    billing.network.outbox(Address.hostLane("b-host", 0)).send(owner, copy);
    billing.world.runFor(2000);

    assertThat(billing.notesOf("account")).containsExactly("or give up");
  }

  @Test
  void threeObjectsWaitForEachOtherAndACallIsRepeated_itIsAppliedOnce() {
    billing.setMood("checker", "");
    Address owner = Address.host(billing.ownerOf("account").id());
    List<Call> charges = new ArrayList<>();
    List<Status> answersToCopy = new ArrayList<>();
    billing.network.tap =
        message -> {
          if (message instanceof Call call && call.getMethod().equals("checkAndCharge")) {
            charges.add(call);
          } else if (message instanceof Reply reply && reply.getId() == -1) {
            answersToCopy.add(reply.getStatus());
          }
        };
    // Payer, account and checker wait for each other.
    billing.bench.cluster.edges.getLast().freeze();
    billing.bench.send(PAYER, "bill", Map.of("style", "with check"), "key", _ -> {});
    billing.bench.send("biller/checker", "consult", Map.of("other", "payer"), "", _ -> {});
    billing.world.runFor(2000);
    assertThat(conflicts()).isPositive();
    Call copy = charges.getLast().toBuilder().setId(-1).setTimeLeftMillis(0).build();
    billing.network.outbox(Address.hostLane("b-host", 0)).send(owner, copy);
    billing.world.runFor(2000);

    billing.world.runFor(3000);

    assertThat(answersToCopy).hasSize(1).doesNotContain(Status.CYCLE);
    assertThat(billing.notesOf("account"))
        .containsExactly("with check")
        .isEqualTo(billing.notesOf("payer"));
  }

  private double conflicts() {
    return billing.bench.cluster.meters.counter("tenure.host.transaction.conflicts").count();
  }
}
