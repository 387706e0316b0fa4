package io.tenure.simulation;

import static io.tenure.simulation.TradingStorm.numbered;
import static io.tenure.wire.DeadLetterRequest.Action.DISCARD;
import static io.tenure.wire.DeadLetterRequest.Action.LIST;
import static io.tenure.wire.DeadLetterRequest.Action.RESEND;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tenure.cluster.Layout;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.host.outbox.DeadLetterRows;
import io.tenure.wire.Call;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.DeadLetter;
import io.tenure.wire.DeadLetterHead;
import io.tenure.wire.Generations;
import io.tenure.wire.StateKeys;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a message or an effect that fails, when its object has no hook for that. */
class DeadLettersTest {
  private static final String LARGE = ".".repeat(1_000_000);

  private final Workbench bench = new Workbench(1, Mailer.class);
  private final World world = bench.world;
  private final DeadLetterOperator operator = new DeadLetterOperator(bench);

  DeadLettersTest() {
    Mailer.HAS_BUG.set(true);
    Mailer.EFFECT_KEYS.remove();
  }

  @Test
  void aDiscardIsRepeatedAfterARestore_itTakesNoLetterOfTheNewCluster() {
    ClusterMap.Builder map =
        bench.cluster.layoutAt(bench.cluster.hosts.getFirst()).map().toBuilder();
    map.setGeneration(Generations.foundedAt(bench.nowMillis()));
    map.getRestoreBuilder().setIsComplete(true);
    var restored = new Layout(map.build());
    bench
        .cluster
        .network
        .nodes
        .keySet()
        .forEach(id -> bench.cluster.laterLayouts.put(id, restored));
    post("bad1");
    world.runFor(5000);
    List<DeadLetter> letters = operator.lettersOf("from");
    assertThat(letters).isNotEmpty();

    // The lost cluster had a letter 1 after its backup was made.
    operator.complete("from", DISCARD, 0, 1);

    assertThat(operator.lettersOf("from")).isEqualTo(letters);
    operator.complete("from", DISCARD, 0, letters.getLast().getNumber());
    assertThat(operator.lettersOf("from")).isEmpty();
  }

  @Test
  void underAnyFaults_eachAcceptedMessageIsAppliedOrKeptOrDiscarded() {
    LongStream.rangeClosed(1, Long.getLong("seeds", 80))
        .parallel()
        .forEach(
            seed ->
                assertThatCode(() -> new DeadLetterStorm(seed).run())
                    .as("seed %d", seed)
                    .doesNotThrowAnyException());
  }

  @Test
  void messagesFailInEveryWay_eachIsKeptWithItsCause_andLaterOnesGoOn() {
    post("bad1", "junk2", "ok3");
    bench.call("mailer/from", "postTo", Map.of("type", "mailer", "method", "nothing"));
    world.runFor(3000);
    bench.call("mailer/from", "postTo", Map.of("type", "nothing", "method", "take"));
    world.runFor(3000);
    bench.call("mailer/from", "postTo", Map.of("type", "mailer", "method", "post"));
    world.runFor(3000);

    assertThat(operator.receivedBy("to")).containsExactly("ok3");
    assertThat(operator.lettersOf("from"))
        .extracting(DeadLetter::getFailure)
        .extracting(it -> it.getFailure().getCode() + it.getRejection().getCode())
        .containsExactly("object_failed", "junk", "unknown_method", "unknown_type", "bad_request");
  }

  @Test
  void resentMessageFailsAgain_itIsANewLetter_whichARepeatOfTheRequestLeavesAlone() {
    post("bad1", "bad2");
    resend(0, 2);
    Mailer.HAS_BUG.set(false);
    resend(0, 2);
    assertThat(operator.lettersOf("from"))
        .extracting(DeadLetter::getNumber)
        .containsExactly(3L, 4L);

    resend(2, 4);
    resend(2, 4);
    assertThat(operator.receivedBy("to")).containsExactly("bad1", "bad2");
    assertThat(operator.senders()).isEmpty();
  }

  @Test
  void requestNamesALetterThatIsYetToCome_itIsRefusedWhole() {
    post("bad1");

    assertThat(operator.await("from", DISCARD, 0, 2).code()).isEqualTo(Code.BAD_REQUEST);
    assertThat(operator.tokensOf("from")).containsExactly("bad1");
  }

  @Test
  void senderIsDeletedAndItsTypeIsGone_itsLettersCanStillBeFoundAndDiscarded() {
    post("bad1", "bad2", "bad3");
    bench.call("mailer/from", "delete()", Map.of());
    bench.cluster.otherTypes = _ -> Optional.empty();
    world.runFor(120_000);

    assertThat(operator.senders()).containsExactly("mailer/from");
    operator.complete("from", DISCARD, 1, 2);
    assertThat(operator.tokensOf("from")).containsExactly("bad1", "bad3");
  }

  @Test
  void effectFails_itIsKept_andRunsAgainUnderItsKeyWhenItIsResent() {
    bench.call("mailer/from", "start", Map.of("token", "bad1"));
    world.runFor(60_000);
    assertThat(operator.tokensOf("from")).containsExactly("bad1");

    Mailer.HAS_BUG.set(false);
    resend(0, 1);
    world.runFor(10_000);
    List<String> keys = Mailer.EFFECT_KEYS.get();
    assertThat(keys).hasSize(6).containsOnly(keys.getFirst());
    assertThat(operator.lettersOf("from")).isEmpty();
  }

  @Test
  void onlyALetterIsLeft_aDeployIsToldOfPendingWork() {
    post("bad1");
    world.runFor(120_000);

    var stored = Listings.at(bench.cluster, bench.cluster.edges.getFirst()).storedWork();
    world.runFor(5000);

    assertThat(stored).isCompletedWithValueMatching(it -> it.getHasPendingWork());
  }

  @Test
  void resentEffectCannotBeRead_itIsANewLetter() {
    bench.call("mailer/from", "start", Map.of("token", "bad1"));
    world.runFor(60_000);

    Mailer.REFUSES_INPUTS.set(true);
    try {
      resend(0, 1);
      world.runFor(60_000);
    } finally {
      Mailer.REFUSES_INPUTS.remove();
    }

    assertThat(operator.lettersOf("from")).extracting(DeadLetter::getNumber).containsExactly(2L);
    assertThat(Mailer.EFFECT_KEYS.get()).hasSize(5);
  }

  @Test
  void manyMessagesFail_theyAreKeptInAFewRounds_andListedAndResentInOrder() {
    List<String> tokens = numbered("bad", 600);
    post(tokens.toArray(String[]::new));
    // With a round for each failure, this took over 200 s.
    world.runFor(15_000);
    assertThat(operator.tokensOf("from")).isEqualTo(tokens);

    Mailer.HAS_BUG.set(false);
    resend(0, 600);
    world.runFor(30_000);
    assertThat(operator.receivedBy("to")).isEqualTo(tokens);
  }

  @Test
  void lettersAreMoreThanAnOutboxHolds_nothingIsRefused_andAResendLeavesRoomForNewWork() {
    for (int i = 0; i < 10; i++) {
      post("bad" + i + LARGE);
    }
    bench.cluster.network.loses = it -> it instanceof Call call && call.hasOrigin();

    operator.complete("from", RESEND, 0, 4);
    assertThat(operator.await("from", RESEND, 4, 10).code()).isEqualTo(Code.OVERLOADED);
    post("ok" + LARGE);
    assertThat(operator.lettersOf("from").size()).isEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lettersReachTheirBound_failuresWaitAndThenNewWorkIsRefused_untilAResend(boolean byBytes) {
    DeadLetterHead.Builder nearlyFull = DeadLetterHead.newBuilder();
    storeHead(
        byBytes
            ? nearlyFull.setBytes(DeadLetterRows.MOST_BYTES - 1)
            : nearlyFull.setLetters(DeadLetterRows.MOST_LETTERS - 1));
    post("bad1", "bad2");
    for (int i = 0; i < 8; i++) {
      post("ok" + i + LARGE);
    }
    Result refused =
        bench.await("mailer/from", "post", Map.of("to", "to", "tokens", List.of(LARGE)), "");
    assertThat(refused.code()).isEqualTo(Code.OVERLOADED);
    assertThat(operator.tokensOf("from")).containsExactly("bad1");
    assertThat(DeadLetterOperator.pageIn(operator.await("from", LIST, 0, 1)).getHead().getIsFull())
        .isTrue();

    Mailer.HAS_BUG.set(false);
    resend(0, 1);
    world.runFor(90_000);
    assertThat(operator.tokensOf("from")).containsExactly("bad2");
    List<String> received = operator.receivedBy("to");
    assertThat(received.size()).isEqualTo(9);
    assertThat(received.getLast()).isEqualTo("bad1");
  }

  @Test
  void letterWasParkedBeforeTheUpgrade_itsDormantSenderIsListed_andItHoldsNothingUp() {
    operator.parkAndUpgrade(Map.of("from", List.of("bad1")), "to");
    world.runFor(60_000);

    assertThat(operator.senders()).containsExactly("mailer/from");
    assertThat(operator.tokensOf("from")).containsExactly("bad1");
    post("ok2");
    assertThat(operator.receivedBy("to")).containsExactly("ok2");
  }

  @Test
  void parkedLettersAreAskedForAtOnce_noAnswerLeavesAnyOut() {
    List<String> tokens = IntStream.range(0, 200).mapToObj(i -> "bad" + i).toList();
    operator.parkAndUpgrade(Map.of("from", tokens), "to");

    Result listing;
    do {
      listing = operator.await("from", LIST, 0, 1);
      world.runFor(10);
    } while (listing.code() != Code.OK && world.nowNanos() < MINUTES.toNanos(2));

    assertThat(DeadLetterOperator.pageIn(listing).getHead().getLastNumber()).isEqualTo(200);
  }

  private void post(String... tokens) {
    bench.call("mailer/from", "post", Map.of("to", "to", "tokens", List.of(tokens)));
    world.runFor(3000);
  }

  private void resend(long after, long through) {
    operator.complete("from", RESEND, after, through);
    world.runFor(3000);
  }

  /** Stands in for the million letters that a test has no time to make. */
  private void storeHead(DeadLetterHead.Builder head) {
    var writer =
        new RowWriter(it -> it.put(StateKeys.DEAD_LETTER_HEAD, head.build().toByteString()));
    bench.cluster.otherTypes = _ -> Optional.of(writer);
    Result stored = bench.await("mailer/from", "store", Map.of(), "");
    assertThat(stored.code()).isEqualTo(Code.OK);
    bench.cluster.network.nodes.get(stored.owner()).kill();
    bench.cluster.otherTypes = bench.types::type;
    world.runFor(10_000);
  }
}
