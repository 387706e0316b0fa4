package io.tenure.client;

import static io.tenure.client.ScriptedSockets.AWAIT_TEXT;
import static io.tenure.client.ScriptedSockets.CLOSE;
import static io.tenure.client.ScriptedSockets.NO_ROUTE;
import static io.tenure.client.ScriptedSockets.REFUSE_TOKEN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.Json;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SubscriptionsTest implements Subscriber<Json> {
  private static final String HELLO = "{'t':'hello','seq':5}";
  private static final String RESTORED_HELLO = "{'t':'hello','seq':5,'generation':7}";
  private static final String RESET = "{'t':'reset','seq':20}";

  private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();

  private final BlockingQueue<Problem> problems = new LinkedBlockingQueue<>();

  @AutoClose private ScriptedSockets edge;
  @AutoClose private TenureClient client;

  @Test
  void edgeSaysSoOrTheSocketIsReplaced_theSubscriberHearsOfMissedMessages() throws Exception {
    play(List.of(List.of(HELLO, event(6), "{'t':'missed'}", event(7), CLOSE), List.of(HELLO)));
    Subscriber<Json> subscriber =
        new Subscriber<>() {
          @Override
          public void onEvent(Json data, long seq) {
            heard.add("event " + seq);
          }

          @Override
          public void onMissedMessages() {
            heard.add("missed");
          }
        };

    client.object("chat", "x").subscribeAfter(5, Json.class, subscriber);

    assertThat(List.of(heard.take(), heard.take(), heard.take(), heard.take()))
        .containsExactly("event 6", "missed", "event 7", "missed");
  }

  @Test
  void roomIsQuiet_theSubscriptionStillNamesItsGenerationWhenItResumes() throws Exception {
    play(List.of(List.of(HELLO, CLOSE), List.of(HELLO, event(6))));

    subscribeAndAwait(5, "event 6");

    assertThat(edge.queries).containsExactly("after=5", "after=5&generation=0");
  }

  @Test
  void clusterIsRestored_itsGenerationIsNamedOnlyOnceAPongShowsThatNoResetCame() throws Exception {
    play(
        List.of(
            List.of(RESTORED_HELLO, CLOSE),
            List.of(RESTORED_HELLO, AWAIT_TEXT, "{'t':'pong'}", CLOSE),
            List.of(RESTORED_HELLO, event(6))));

    subscribeAndAwait(5, "event 6");

    assertThat(edge.queries)
        .containsExactly("after=5", "after=5&generation=0", "after=5&generation=7");
  }

  @Test
  void subscriptionHadAReset_onlyTheOneThatReplacesItInheritsItsGeneration() throws Exception {
    play(nCopies(6, List.of(RESTORED_HELLO, RESET)));

    Subscription first = subscribeAndAwait(15, "reset 20");
    subscribeAndAwait(21, "reset 20");
    first.close();
    for (long after : List.of(19L, 22L)) {
      failOnReset(after);
    }
    subscribeAndAwait(22, "reset 20");
    subscribeAndAwait(23, "reset 20");

    assertThat(edge.queries)
        .containsExactly(
            "after=15", "after=21", "after=19", "after=22", "after=22&generation=7", "after=23");
  }

  @Test
  void subscriberReloadsAnOlderSnapshot_itIsNotToldToReloadAgain() throws Exception {
    play(List.of(List.of(RESTORED_HELLO, RESET), List.of(RESTORED_HELLO, event(13))));

    subscribeAndAwait(15, "reset 20").close();
    subscribeAndAwait(12, "event 13");

    assertThat(edge.queries).containsExactly("after=15", "after=12&generation=7");
  }

  @Test
  void resetEndsASubscriptionWithAnError_itsNumberIsNotBelievedOnTheNextTry() throws Exception {
    play(nCopies(2, List.of(RESTORED_HELLO, RESET)));

    failOnReset(20);
    failOnReset(20);

    assertThat(edge.queries).containsExactly("after=20", "after=20");
  }

  @Test
  void anotherSubscriberComesFirstWithALostNumber_itIsNotBelieved() throws Exception {
    play(nCopies(2, List.of(RESTORED_HELLO, RESET)));

    subscribeAndAwait(15, "reset 20").close();
    failOnReset(20);

    assertThat(edge.queries).endsWith("after=20");
  }

  @Test
  void anotherSubscriberIsGivenTheGeneration_itNamesIt() throws Exception {
    play(List.of(List.of(RESTORED_HELLO, RESET), List.of(RESTORED_HELLO, event(21))));
    long generation = subscribeAndAwait(15, "reset 20").generation().orElseThrow();
    Subscriber<Json> other = (_, seq) -> heard.add("event " + seq);

    client.object("chat", "x").subscribeAfter(20, generation, Json.class, other);

    assertThat(heard.take()).isEqualTo("event 21");
    assertThat(edge.queries).endsWith("after=20&generation=7");
  }

  @Test
  void keyIsWithdrawnBeforeItsTokenExpires_theSubscriptionSaysSoAndWaitsForAnother()
      throws Exception {
    edge =
        new ScriptedSockets(
            List.of(
                List.of(HELLO, CLOSE),
                REFUSE_TOKEN,
                REFUSE_TOKEN,
                REFUSE_TOKEN,
                List.of(HELLO, event(6))));
    String claims = Base64.getUrlEncoder().encodeToString("{\"exp\":99999999999}".getBytes(UTF_8));
    client =
        TenureClient.builder(List.of(URI.create(edge.url())))
            .heartbeat(Duration.ofMinutes(1))
            .token(() -> "a." + claims + ".b")
            .build();

    subscribeAndAwait(5, "event 6");

    assertThat(problems).extracting(Problem::status).containsExactly(401, 401, 401);
  }

  @Test
  void eventIsNotTheNext_itIsNotDeliveredAndTheSubscriptionResumes() throws Exception {
    play(
        List.of(
            List.of(HELLO, event(6), event(8)),
            List.of(HELLO, event(7), event(7)),
            List.of(HELLO, event(8))));

    subscribeAndAwait(5, "event 6");

    assertThat(heard.take()).isEqualTo("event 7");
    assertThat(heard.take()).isEqualTo("event 8");
  }

  @Test
  void tokenIsRefusedOnceAtATime_theSubscriptionGoesOn() throws Exception {
    play(List.of(REFUSE_TOKEN, List.of(HELLO, CLOSE), REFUSE_TOKEN, List.of(HELLO, event(6))));

    try (Subscription subscription = client.object("chat", "x").subscribe(Json.class, this)) {
      var _ = subscription.closed().whenComplete((_, failure) -> heard.add("ended by " + failure));

      assertThat(heard.take()).isEqualTo("event 6");
    }
  }

  @Test
  void proxyHasNoRoute_onlyASubscriptionThatHasNeverConnectedEnds() throws Exception {
    play(List.of(NO_ROUTE, List.of(HELLO, CLOSE), NO_ROUTE, NO_ROUTE, List.of(HELLO, event(6))));
    try (Subscription subscription = client.object("chat", "x").subscribe(Json.class, this)) {
      assertThatThrownBy(subscription.closed()::get).hasCauseInstanceOf(RefusedException.class);
    }

    subscribeAndAwait(5, "event 6");

    assertThat(problems).extracting(Problem::status).containsExactly(404, 404);
  }

  @Test
  void tokenIsRefusedTwiceInARow_theSubscriptionEnds() throws Exception {
    play(nCopies(2, REFUSE_TOKEN));

    try (Subscription subscription = client.object("chat", "x").subscribe(Json.class, this)) {
      assertThatThrownBy(subscription.closed()::get).hasCauseInstanceOf(RefusedException.class);
    }
  }

  @Test
  void subscriberClosesItsOwnSubscription_itIsNotInterruptedAndItsFailureIsReported()
      throws Exception {
    play(List.of(List.of(HELLO, event(6))));
    var own = new CompletableFuture<Subscription>();
    Subscriber<Json> closer =
        (_, _) -> {
          own.join().close();
          throw new IllegalStateException("interrupted: " + Thread.interrupted());
        };

    own.complete(client.object("chat", "x").subscribe(Json.class, closer));

    assertThatThrownBy(own.get().closed()::get).hasRootCauseMessage("interrupted: false");
  }

  @Test
  void subscriberClosesItsOwnSubscription_itEndsWithoutAFurtherFrame() throws Exception {
    play(List.of(List.of(HELLO, event(6))));
    var own = new CompletableFuture<Subscription>();

    own.complete(client.object("chat", "x").subscribe(Json.class, (_, _) -> own.join().close()));

    assertThat(own.get().closed()).succeedsWithin(Duration.ofSeconds(30));
  }

  @Override
  public void onEvent(Json data, long seq) {
    heard.add("event " + seq);
  }

  @Override
  public void onReset(long seq) {
    heard.add("reset " + seq);
  }

  @Override
  public void onProblem(Problem problem) {
    problems.add(problem);
  }

  /** Its subscriber is another one, which has no handler for resets. */
  @Test
  void subscriberComesBackFromBeforeItsReset_itPausesFirst() throws Exception {
    play(nCopies(2, List.of(RESTORED_HELLO, RESET)));
    long startNanos = System.nanoTime();

    subscribeAndAwait(0, "reset 20").close();
    subscribeAndAwait(0, "reset 20");

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(990));
  }

  @Test
  void subscriberThrowsACheckedException_asKotlinMay_theSubscriptionFails() throws Exception {
    play(List.of(List.of(HELLO, event(6))));
    var failure = new IOException("the disk is full");

    Subscription subscription =
        client.object("chat", "x").subscribeAfter(5, Json.class, (_, _) -> raise(failure));

    assertThatThrownBy(subscription.closed()::get).hasCause(failure);
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void raise(Throwable failure) throws T {
    throw (T) failure;
  }

  private void failOnReset(long after) {
    try (Subscription subscription =
        client.object("chat", "x").subscribeAfter(after, Json.class, (_, _) -> {})) {
      assertThatThrownBy(subscription.closed()::get).hasMessageContaining("override onReset");
    }
  }

  private void play(List<List<String>> scripts) throws IOException {
    edge = new ScriptedSockets(scripts);
    client =
        TenureClient.builder(List.of(URI.create(edge.url())))
            .heartbeat(Duration.ofMinutes(1))
            .build();
  }

  private Subscription subscribeAndAwait(long after, String first) throws InterruptedException {
    Subscription subscription = client.object("chat", "x").subscribeAfter(after, Json.class, this);
    assertThat(heard.take()).isEqualTo(first);
    return subscription;
  }

  /** Its data has half an emoji in a name, which must not end the subscription. */
  private static String event(int seq) {
    return "{'t':'event','seq':" + seq + ",'data':{'\\ud83d':1}}";
  }
}
