package io.tenure.edge.http;

import static io.tenure.edge.http.TillNode.bodyOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Json;
import io.tenure.edge.http.Tally.Change;
import io.tenure.edge.http.Tally.Ending;
import io.tenure.edge.http.Tally.Seen;
import io.tenure.security.tokens.TokenIssuer;
import io.tenure.wire.TransactionState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a {@link Tally} with a model, under random calls, repeats, refusals and aborts. */
class KeptInstanceModelTest {
  private static final String TALLY = "/v1/objects/tally/x/";

  private final TillNode node = new TillNode();
  private final Set<Integer> usedKeys = new HashSet<>();
  @TempDir Path folder;
  private String writer;
  private int signatures;

  private long runs;
  private long field;
  private long written;
  private long fired;
  private long timers;

  @BeforeEach
  void askForTokens() throws Exception {
    TokenIssuer issuer = node.askForTokens(folder);
    writer =
        "Authorization: Bearer " + issuer.issue("ada", List.of("write:*/*"), Duration.ofDays(1));
    node.post(TALLY + "open", "", writer);
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anyMixOfRuns_theInstanceHoldsWhatWasSaved_andEndsOnlyIfItMust(long seed) {
    var random = new SplittableRandom(seed);
    List<String> steps = new ArrayList<>();
    for (int step = 0; step < 60; step++) {
      Change change = anyOf(Change.values(), random);
      Ending ending = anyOf(Ending.values(), random);
      int way = random.nextInt(7);
      steps.add("%d %s %s".formatted(way, change, ending));
      switch (way) {
        case 0, 1 -> call(change, ending);
        case 2, 3, 4 -> deliver(step / 12, change, ending);
        case 5 -> callInTransaction(change, /* rollsBack= */ random.nextBoolean());
        default -> callInTransactionThatIsAbortedAfterItsVote(change);
      }
      if (step % 6 == 5) {
        node.node.loop.runFor(Duration.ofSeconds(Tally.TIMER_SECONDS + 1).toMillis());
        fired += timers;
        timers = 0;
      }

      assertThat(seen()).as("after %s", steps).isEqualTo(new Seen(runs, field, written, fired));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"SUCCESS", "REDIRECT", "ERROR", "REJECTION"})
  void forgeryIsAnsweredWithoutAChange_theDeliveryUnderItsKeyApplies_withOtherIds(Ending ending) {
    call(Change.TIMER, Ending.SUCCESS);
    String forged = post(1, Change.DERIVED_COUNT, ending);

    String delivered = post(1, Change.WRITE, Ending.SUCCESS);

    assertThat(bodyOf(delivered)).startsWith("id ").isNotEqualTo(bodyOf(forged));
    assertThat(seen()).as("one instance has had all three runs").isEqualTo(new Seen(3, 2, 1, 0));
  }

  @Test
  void deliveryChangesOnlyAField_itsRepeatWithOtherHeadersIsNotApplied() {
    post(1, Change.FIELD, Ending.SUCCESS);

    assertThat(post(1, Change.FIELD, Ending.SUCCESS)).startsWith("HTTP/1.1 200");
    assertThat(seen().field()).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"NOTHING", "FIELD", "TIMER"})
  void handlerOnlyCallsAKeptInstance_itsKeyIsUsedIfThatHasChanged(Change change) {
    node.post("/v1/objects/teller/t/open", "", writer);
    for (String signature : List.of("first", "second")) {
      node.post(
          "/v1/http/teller/t/hook", change.name(), "Idempotency-Key: e", "Signature: " + signature);
    }

    assertThat(seen().runs()).isEqualTo(change == Change.NOTHING ? 2 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fieldsCannotBeCompared_aSuccessUsesUpItsKey_andARefusalDoesNot(boolean isLarge) {
    node.post(TALLY + "hold", "{\"isLarge\":%s}".formatted(isLarge), writer);
    node.post("/v1/objects/teller/t/open", "", writer);

    post(1, Change.NOTHING, Ending.ERROR);
    post(1, Change.NOTHING, Ending.SUCCESS);
    post(1, Change.NOTHING, Ending.SUCCESS);
    assertThat(seen().runs()).isEqualTo(2);
    for (String header : List.of("Forged: 1", "Signature: 1", "Signature: 2")) {
      node.post("/v1/http/teller/t/hook", "NOTHING", "Idempotency-Key: e", header);
    }
    assertThat(seen().runs()).isEqualTo(4);
  }

  /** Expected to fail: see journal/kept-instances-and-keys.md. */
  @Test
  void fieldsCannotBeComparedAndAForgeryGets200_theDeliveryApplies_expectedToFail() {
    node.post(TALLY + "hold", "{\"isLarge\":true}", writer);
    post(1, Change.NOTHING, Ending.SUCCESS);

    post(1, Change.WRITE, Ending.SUCCESS);

    assertThat(seen().written()).isZero();
  }

  private static <T> T anyOf(T[] choices, SplittableRandom random) {
    return choices[random.nextInt(choices.length)];
  }

  private void call(Change change, Ending ending) {
    String arguments = "{\"change\":\"%s\",\"ending\":\"%s\"}".formatted(change, ending);
    node.post(TALLY + "act", arguments, writer);
    ran(change, ending);
  }

  private void deliver(int key, Change change, Ending ending) {
    String response = post(key, change, ending);
    if (usedKeys.contains(key)) {
      assertThat(response).doesNotContain("\r\nid ");
    } else {
      ran(change, ending);
      Ending firstUnapplied = isVisible(change) ? Ending.REJECTION : Ending.ERROR;
      if (change.compareTo(Change.FIELD) >= 0 && ending.compareTo(firstUnapplied) < 0) {
        usedKeys.add(key);
      }
    }
  }

  private String post(int key, Change change, Ending ending) {
    return node.post(
        "/v1/http/tally/x/hook",
        "the same event",
        "Idempotency-Key: event-" + key,
        "Signature: " + ++signatures,
        "Change: " + change,
        "Ending: " + ending);
  }

  private void callInTransaction(Change change, boolean rollsBack) {
    String arguments = "{\"change\":\"%s\",\"rollsBack\":%s}".formatted(change, rollsBack);
    assertThat(node.post("/v1/objects/teller/t/tell", arguments, writer))
        .startsWith(rollsBack ? "HTTP/1.1 409" : "HTTP/1.1 200");
    ran(change, rollsBack ? Ending.FAILURE : Ending.SUCCESS);
  }

  /** Its root starts afresh, and then commits. */
  private void callInTransactionThatIsAbortedAfterItsVote(Change change) {
    node.node.forger =
        reply -> {
          if (reply.getTransactionState() != TransactionState.TRANSACTION_PREPARED
              && reply.getTransactionState() != TransactionState.TRANSACTION_UNCHANGED) {
            return reply;
          }
          node.node.forger = UnaryOperator.identity();
          return reply.toBuilder()
              .setTransactionState(TransactionState.TRANSACTION_ABORTED)
              .build();
        };
    instanceEnded();
    callInTransaction(change, /* rollsBack= */ false);
  }

  private void ran(Change change, Ending ending) {
    if (ending == Ending.FAILURE || (ending == Ending.REJECTION && isVisible(change))) {
      instanceEnded();
      return;
    }
    runs++;
    field += change == Change.FIELD || isVisible(change) ? 1 : 0;
    timers += change == Change.TIMER ? 1 : 0;
    written += change == Change.WRITE ? 1 : 0;
  }

  private static boolean isVisible(Change change) {
    return change == Change.TIMER || change == Change.WRITE;
  }

  private void instanceEnded() {
    runs = 0;
    field = 0;
    timers = 0;
  }

  private Seen seen() {
    return Json.parse(bodyOf(node.post(TALLY + "seen", "", writer))).as(Seen.class);
  }
}
