package io.tenure.client;

import static io.tenure.client.ScriptedEdge.HANG_UP;
import static io.tenure.client.ScriptedEdge.SILENCE;
import static io.tenure.client.ScriptedEdge.answer;
import static io.tenure.client.ScriptedEdge.ok;
import static io.tenure.client.ScriptedEdge.problem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.sun.net.httpserver.HttpHandler;
import io.tenure.api.Json;
import io.tenure.api.ReadOnly;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(60)
class CallsTest {
  /** Longer than a call may take, so that the client gives up instead of waiting. */
  private static final int MUCH_LATER = 600;

  record Entry(String text) {}

  interface Ledger {
    long add(long by);

    CompletableFuture<List<Entry>> append(Entry entry, Optional<String> author);

    @ReadOnly
    void find(String text, int limit, List<String> tags);
  }

  private final List<AutoCloseable> opened = new ArrayList<>();

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable each : opened) {
      each.close();
    }
  }

  @Test
  void argumentsAndResultHaveHalfAnEmoji_bothArriveWhole() throws IOException {
    ScriptedEdge edge = edge(ok("{\"b\\ud83d\":\"\\\\ud83d\"}"));

    Map<?, ?> result = objectAt(edge.url()).call("put", Map.of("id", "a\ud83d"), Map.class);

    assertThat(edge.requests.getFirst().body()).isEqualToIgnoringCase("{\"id\":\"a\\ud83d\"}");
    assertThat(result).isEqualTo(Map.of("b\ud83d", "\\ud83d"));
  }

  @Test
  void argumentHasJsonTypeInfo_itIsSentWithItsName() throws IOException {
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
    interface Change {}
    @JsonTypeName("Withdrawal")
    record Withdrawal(int cents) implements Change {}
    interface Purse {
      void change(List<Change> all);
    }
    ScriptedEdge edge = edge(ok("null"));

    objectAt(edge.url()).as(Purse.class).change(List.of(new Withdrawal(5)));

    assertThat(edge.requests.getFirst().body())
        .isEqualTo("{\"all\":[{\"kind\":\"Withdrawal\",\"cents\":5}]}");
  }

  @Test
  void rejectionHasHalfAnEmojiInAName_itIsStillARefusal() throws IOException {
    String body =
        "{\"code\":\"rejected\",\"applied\":\"no\",\"rejection\":{\"code\":\"x\",\"data\":{\"\\ude00\":1}}}";
    ScriptedEdge edge = edge(answer(409, body, 0));

    var refused =
        (RefusedException) catchThrowable(() -> objectAt(edge.url()).as(Ledger.class).add(1));

    Map<?, ?> data = refused.problem().rejection().orElseThrow().data().as(Map.class);
    assertThat(data).isEqualTo(Map.of("\ude00", 1));
  }

  @Test
  void readHasNullArguments_theyAreLeftOutAndTheTextNullIsNot() throws IOException {
    record Query(Optional<String> empty, String missing, Json json, String text) {}
    ScriptedEdge edge = edge(ok("1"));

    var query = new Query(Optional.empty(), null, Json.parse("null"), "null");
    objectAt(edge.url()).read("find", query, Json.class);

    assertThat(edge.requests.getFirst().target()).endsWith("/find?text=null");
  }

  @Test
  void interfaceReadsWithJsonParameters_aStringKeepsItsQuotesAndNullIsSent() throws IOException {
    interface Index {
      @ReadOnly
      void find(Json a, Json b, Optional<Json> c, Optional<Json> d, String e);
    }
    ScriptedEdge edge = edge(ok("1"));
    Json digit = Json.of("7");

    objectAt(edge.url())
        .as(Index.class)
        .find(digit, null, Optional.of(digit), Optional.empty(), "7");

    assertThat(edge.requests.getFirst().target()).endsWith("/find?a=%227%22&b=null&c=%227%22&e=7");
  }

  interface Table<K, V, A, N> {
    Map<K, V> all();

    V last();

    @SuppressWarnings({"TypeParameterShadowing", "TypeParameterUnusedInFormals"})
    <V> V setting();

    CompletableFuture<List<V>> values();

    @ReadOnly
    N find(A whole, Optional<A> part);
  }

  interface LongKeys<V> extends Table<Long, V, Json, Void> {}

  interface Stock extends LongKeys<Long> {}

  @Test
  void methodsAreInheritedFromAGenericInterface_itsTypeArgumentsApply() throws IOException {
    ScriptedEdge edge = edge(ok("{\"7\":3}"), ok("3"), ok("[3]"), ok("\"on\""), ok("1"));
    Stock stock = objectAt(edge.url()).as(Stock.class);

    assertThat(stock.all()).isEqualTo(Map.of(7L, 3L));
    assertThat(stock.last()).isEqualTo(3L);
    assertThat(stock.values().join()).containsExactly(3L);
    assertThat(stock.<String>setting()).isEqualTo("on");
    assertThat(stock.find(Json.of("7"), Optional.of(Json.of("7")))).isNull();
    assertThat(edge.requests.getLast().target()).endsWith("/find?whole=%227%22&part=%227%22");
  }

  @Test
  void readWithoutAnInterface_aStringOfDigitsDiffersFromANumber() throws IOException {
    List<String> marked = new CopyOnWriteArrayList<>();
    ScriptedEdge edge =
        edge(
            exchange -> {
              marked.add(String.valueOf(exchange.getRequestHeaders().getFirst("Tenure-Strings")));
              ok("1").handle(exchange);
            });

    for (Object value : List.of("7", 7, "[1]", "null", "bob")) {
      objectAt(edge.url()).read("find", Map.of("value", value), Json.class);
    }

    assertThat(marked).containsExactly("value", "null", "value", "value", "null");
  }

  @ParameterizedTest
  @CsvSource({
    "429, overloaded, OutcomeUnknownException",
    "503, unavailable, OutcomeUnknownException",
    "422, key_expired, OutcomeUnknownException",
    "404, not_found, OutcomeUnknownException",
    "500, object_failed, RefusedException",
    "409, rejected, RefusedException"
  })
  void edgeSaysNotApplied_theCallIsRefusedOnlyIfEveryCopyMustHaveBeen(
      int status, String code, String ending) throws IOException {
    ScriptedEdge proxy = edge(problem(status, code, "no", MUCH_LATER));

    Throwable failure = catchThrowable(() -> objectAt(proxy.url()).as(Ledger.class).add(1));

    assertThat(failure.getClass().getSimpleName()).isEqualTo(ending);
    assertThat(proxy.requests).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "429, overloaded",
    "400, bad_request",
    "403, forbidden",
    "404, unknown_type",
    "404, unknown_method"
  })
  void hiddenProxyRepeatsAnAppliedCallAndTheCopyIsRefused_theOutcomeIsUnknown(
      int status, String code) throws IOException {
    ScriptedEdge edge = edge(ok("1"));
    Ledger behindProxy = objectAt(edge.url()).as(Ledger.class);
    ScriptedEdge proxy =
        edge(
            exchange -> {
              // It loses the first copy's answer, and passes on the second's.
              long _ = behindProxy.add(1);
              problem(status, code, "no", MUCH_LATER).handle(exchange);
            });

    Throwable failure = catchThrowable(() -> objectAt(proxy.url()).as(Ledger.class).add(1));

    assertThat(edge.requests).hasSize(1);
    assertThat(failure)
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessageStartingWith(code + ": ");
  }

  @Test
  void proxyCouldChangeAPath_itIsRepeatedInAHeader() throws IOException {
    List<String> repeated = new CopyOnWriteArrayList<>();
    ScriptedEdge edge =
        edge(
            exchange -> {
              repeated.add(String.valueOf(exchange.getRequestHeaders().getFirst("Tenure-Path")));
              ok("1").handle(exchange);
            });

    try (var client = TenureClient.of(edge.url() + "/prefix")) {
      client.object("ledger", "ann/../bob").call("add", Map.of(), long.class);
      client.object("ledger", "..").read("get", Map.of("of", 1), long.class);
      client.object("ledger", "~Bob_7-x").read("get", Map.of("of", "a b"), long.class);
    }

    assertThat(repeated)
        .containsExactly(
            "/v1/objects/ledger/ann%2F..%2Fbob/add", "/v1/objects/ledger/../get", "null");
  }

  @Test
  void objectRejectsWithACode_theProblemHasItAndItsData() throws IOException {
    String body =
        "{\"code\":\"rejected\",\"applied\":\"no\",\"rejection\":{\"code\":\"low\",\"data\":[1.10]}}";
    ScriptedEdge edge = edge(answer(409, body, 0));

    var refused =
        (RefusedException) catchThrowable(() -> objectAt(edge.url()).as(Ledger.class).add(1));

    assertThat(refused.problem().rejection())
        .hasToString("Optional[Rejection[code=low, data=[1.10]]]");
  }

  sealed interface Move {}

  record Step(Secretive where) implements Move {}

  static final class Secretive {
    private long square = 1;
  }

  @Test
  void sealedTypesAndPrivateFields_travelAsAHostMapsThem() {
    String json = "{\"@type\":\"Step\",\"where\":{\"square\":7}}";
    Step step = Encoding.decode(json, Move.class);

    assertThat(step.where().square).isEqualTo(7);
    assertThat(Encoding.asBody(step)).isEqualTo(json);
  }

  @Test
  void attemptsFail_theCallIsRetriedUnderOneKeyAndTheNextGetsAnother() throws IOException {
    ScriptedEdge edge = edge(HANG_UP, problem(504, "timeout", "unknown", 0), ok("7"));
    Ledger ledger = objectAt(edge.url()).as(Ledger.class);

    assertThat(ledger.add(1)).isEqualTo(7);
    ledger.add(1);

    String key = edge.requests.getFirst().key();
    assertThat(UUID.fromString(key).version()).isEqualTo(7);
    assertThat(edge.requests.subList(0, 3))
        .containsOnly(
            new ScriptedEdge.Request(
                "POST", "/v1/objects/ledger/a%2Fb%20%C3%A9/add", key, "{\"by\":1}"));
    assertThat(edge.requests.get(3).key()).isNotEqualTo(key);
  }

  @Test
  void edgesAreDeadOrFrozen_theyArePassedOver() throws IOException {
    ScriptedEdge frozen = edge(SILENCE);
    var edges = List.of(ScriptedEdge.DEAD, frozen.url(), edge(ok("1")).url());
    try (var client = TenureClient.builder(edges).attemptTimeout(Duration.ofSeconds(2)).build()) {
      assertThat(client.object("ledger", "x").as(Ledger.class).add(1)).isOne();
    }
  }

  static Stream<Arguments> endings() {
    HttpHandler overloaded = problem(429, "overloaded", "no", MUCH_LATER);
    return Stream.of(
        argumentSet("a refusal", false, List.of(problem(413, "too_large", "no", 0))),
        argumentSet("overload", true, List.of(problem(503, "unavailable", "no", 0), overloaded)),
        argumentSet("a lost answer, then overload", true, List.of(HANG_UP, overloaded)),
        argumentSet(
            "a time-out, then a refusal",
            true,
            List.of(problem(504, "timeout", "unknown", 0), problem(422, "key_expired", "no", 0))),
        argumentSet(
            "a lost answer, then the key's rejection",
            false,
            List.of(HANG_UP, problem(409, "rejected", "no", 0))),
        argumentSet(
            "a rejection after a call to another object",
            true,
            List.of(problem(409, "rejected", "unknown", 0))),
        argumentSet("a proxy's error", true, List.of(answer(502, "<html>", MUCH_LATER))));
  }

  @ParameterizedTest
  @MethodSource("endings")
  void callFails_itIsRefusedOnlyIfNoAttemptCanHaveApplied(
      boolean isUnknown, List<HttpHandler> answers) throws IOException {
    ScriptedEdge edge = edge(answers.toArray(HttpHandler[]::new));

    Throwable failure = catchThrowable(() -> objectAt(edge.url()).as(Ledger.class).add(1));

    assertThat(edge.requests).hasSameSizeAs(answers);
    if (isUnknown) {
      assertThat(failure)
          .isInstanceOfSatisfying(
              OutcomeUnknownException.class,
              unknown -> assertThat(unknown.key()).isEqualTo(edge.requests.getFirst().key()));
    } else {
      assertThat(failure).isInstanceOf(RefusedException.class);
    }
  }

  @Test
  void noConnectionIsEverMade_theCallIsRefused() {
    Ledger ledger = objectAt(ScriptedEdge.DEAD).withTimeout(Duration.ofSeconds(4)).as(Ledger.class);

    assertThatThrownBy(() -> ledger.add(1))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("cannot connect");
  }

  @Test
  void callerIsInterrupted_theOutcomeIsUnknownOnlyIfTheCallWasSent() throws IOException {
    Thread caller = Thread.currentThread();
    Ledger ledger = objectAt(edge(_ -> caller.interrupt()).url()).as(Ledger.class);

    Throwable whileWaiting = catchThrowable(() -> ledger.add(1));
    Throwable beforeSending = catchThrowable(() -> ledger.add(1));

    assertThat(Thread.interrupted()).isTrue();
    assertThat(whileWaiting).isInstanceOf(OutcomeUnknownException.class);
    assertThat(beforeSending).isInstanceOf(RefusedException.class);
  }

  @Test
  void freshKeyIsRefusedAsExpired_theCallIsNotRepeatedAndLaterKeysCarryNoTime() throws IOException {
    HttpHandler expired = problem(422, "key_expired", "no", 0);
    ScriptedEdge edge = edge(expired, expired, ok("1"));
    RemoteObject object = objectAt(edge.url());

    assertThatThrownBy(() -> object.withKey("mine").as(Ledger.class).add(1))
        .isInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(() -> object.as(Ledger.class).add(1))
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining("clock");
    assertThat(object.as(Ledger.class).add(1)).isOne();

    assertThat(UUID.fromString(edge.requests.getLast().key()).version()).isEqualTo(4);
  }

  @Test
  void keyExpiresAfterAnAttemptThatMayHaveApplied_laterKeysStillCarryATime() throws IOException {
    ScriptedEdge edge =
        edge(problem(504, "timeout", "unknown", 0), problem(422, "key_expired", "no", 0), ok("1"));
    Ledger ledger = objectAt(edge.url()).as(Ledger.class);

    assertThatThrownBy(() -> ledger.add(1)).hasMessageNotContaining("clock");
    assertThat(ledger.add(1)).isOne();

    assertThat(UUID.fromString(edge.requests.getLast().key()).version()).isEqualTo(7);
  }

  @Test
  void methodReturnsAFuture_itDoesNotBlockAndItsResultIsTyped() throws IOException {
    var mayAnswer = new CompletableFuture<Void>();
    ScriptedEdge edge =
        edge(
            exchange -> {
              mayAnswer.join();
              ok("[{\"text\": \"a\", \"addedLater\": 1}]").handle(exchange);
            });

    var entries = objectAt(edge.url()).as(Ledger.class).append(new Entry("a"), Optional.empty());
    mayAnswer.complete(null);

    assertThat(entries.join()).containsExactly(new Entry("a"));
    assertThat(edge.requests.getFirst().body()).isEqualTo("{\"entry\":{\"text\":\"a\"}}");
  }

  @Test
  void readFailsAfterALostAnswer_itWasAGetAndIsRefused() throws IOException {
    ScriptedEdge edge = edge(HANG_UP, problem(429, "overloaded", "no", MUCH_LATER));

    assertThatThrownBy(() -> objectAt(edge.url()).as(Ledger.class).find("a+b c", 2, List.of("x")))
        .isInstanceOf(RefusedException.class);

    assertThat(edge.requests.getFirst().method()).isEqualTo("GET");
    assertThat(edge.requests.getFirst().target())
        .endsWith("/find?text=a%2Bb%20c&limit=2&tags=%5B%22x%22%5D");
  }

  @Test
  void tokenIsRefused_itIsAskedForOnceMoreAndTheCallKeepsItsKey() throws IOException {
    HttpHandler refusal = problem(401, "unauthenticated", "no", 0);
    ScriptedEdge edge =
        edge(
            refusal,
            exchange ->
                ok('"' + exchange.getRequestHeaders().get("Authorization").toString() + '"')
                    .handle(exchange),
            refusal);
    var count = new AtomicInteger();
    try (var client =
        TenureClient.builder(List.of(edge.url())).token(() -> "t" + count.addAndGet(1)).build()) {
      RemoteObject object = client.object("ledger", "x");

      assertThat(object.call("add", Map.of(), String.class)).isEqualTo("[Bearer t2]");
      assertThatThrownBy(() -> object.call("add", Map.of(), String.class))
          .isInstanceOf(OutcomeUnknownException.class);
    }

    assertThat(edge.requests).hasSize(4);
    assertThat(edge.requests.get(1).key()).isEqualTo(edge.requests.get(0).key());
  }

  @Test
  void tokensSupplierThrowsACheckedExceptionOnce_theCallGoesOn() throws IOException {
    ScriptedEdge edge = edge(ok("1"));
    try (var client =
        TenureClient.builder(List.of(edge.url())).token(new TokenThatFailsOnce()).build()) {
      assertThat(client.object("ledger", "x").call("add", Map.of(), Integer.class)).isOne();
    }
  }

  private ScriptedEdge edge(HttpHandler... answers) throws IOException {
    var edge = new ScriptedEdge(answers);
    opened.add(edge);
    return edge;
  }

  private RemoteObject objectAt(URI edge) {
    var client = TenureClient.of(edge + "/");
    opened.add(client);
    return client.object("ledger", "a/b é");
  }
}
