package io.tenure.edge.http;

import static io.tenure.edge.http.TillNode.HTTP;
import static io.tenure.edge.http.TillNode.bodyOf;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.MACSigner;
import io.tenure.cluster.Layout;
import io.tenure.security.tokens.AdminTokens;
import io.tenure.security.tokens.KeySource;
import io.tenure.security.tokens.SigningKeys;
import io.tenure.security.tokens.TokenIssuer;
import io.tenure.security.tokens.TokenVerifier;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The keys, tokens and bodies of requests to the public paths of a {@link Till}. */
class PublicPathsTest {
  private static final String KEY = "Idempotency-Key: event-1";
  private static final String SIGNED = "Signature: right";
  private static final String HOOK = HTTP + "/hook";
  private static final String TIP = HTTP + "/tip";
  private static final String PAYMENT = "{\"id\":\"p\",\"cents\":5}";

  private final TillNode till = new TillNode();
  @TempDir Path folder;
  private SigningKeys keys;
  private boolean isFetchingKeys;
  private TokenIssuer issuer;
  private String writer;

  @BeforeEach
  void askForTokens() throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(64));
    keys = SigningKeys.inSecretFile(secret);
    var source =
        new KeySource() {
          @Override
          public SigningKeys current() {
            return keys;
          }

          @Override
          public boolean isLookingFor(String keyId) {
            return isFetchingKeys;
          }
        };
    var tokens = Optional.of(new TokenVerifier(source, null, null));
    var access = new AccessControl(tokens, Optional.empty(), ClientLimits.DEFAULTS);
    till.node.security = new HttpSecurity(Optional.empty(), access, ClientLimits.DEFAULTS);
    issuer = new TokenIssuer(secret, null, null);
    writer = bearer("write:till/*", Duration.ofHours(1));
  }

  @Test
  void retryHasAnExpiredOrWithdrawnToken_itIsRefused() throws Exception {
    till.post(TIP, "", KEY, writer);

    for (int seconds : List.of(-5, -500)) {
      String expired = bearer("write:till/*", Duration.ofSeconds(seconds));
      assertThat(till.post(TIP, "", KEY, expired)).startsWith("HTTP/1.1 401");
    }
    keys = SigningKeys.NONE;
    assertThat(till.post(TIP, "", KEY, writer)).startsWith("HTTP/1.1 401");
  }

  @ParameterizedTest
  @ValueSource(ints = {Formats.THIRD, Formats.FOURTH})
  void retryHasANarrowerTokenOrAForeignPage_itGetsTheFirstResponse(int format) throws Exception {
    till.setFormat(format);
    String first = till.post(TIP, "", KEY, bearer("read:till/*", Duration.ofHours(1)));

    assertThat(till.post(TIP, "", KEY, writer)).isEqualTo(first);
    assertThat(till.post(TIP, "", KEY, writer, "Origin: null")).endsWith("\r\n101");
    assertThat(cents("x")).isEqualTo("101");
  }

  @Test
  void tokensKeyIsStillBeingFetched_theClientIsToRetry() {
    keys = SigningKeys.NONE;
    isFetchingKeys = true;

    assertThat(till.post(TIP, "", writer)).startsWith("HTTP/1.1 503");
  }

  @Test
  void edgeHasNoMapYet_theClientIsToRetry() {
    till.node.layout = new Layout(ClusterMap.getDefaultInstance());

    assertThat(till.post(TIP, "")).startsWith("HTTP/1.1 503");
    assertThat(till.post(TillNode.OBJECT + "/upload", "", writer, "Tenure-Body: data"))
        .startsWith("HTTP/1.1 503");
  }

  @Test
  void strangerHasUsedAWebhooksKey_theDeliveryStillRuns() {
    assertThat(till.post(HOOK, "", KEY)).startsWith("HTTP/1.1 401");
    assertThat(till.post(HOOK, PAYMENT, KEY, "Signature: guessed")).startsWith("HTTP/1.1 401");
    assertThat(till.post(TIP, "", KEY)).startsWith("HTTP/1.1 200");

    assertThat(till.post(HOOK, PAYMENT, KEY, SIGNED)).contains("/receipt/");
    assertThat(cents("x")).isEqualTo("106");
  }

  @Test
  void deliveryIsRepeated_onlyItsSenderGetsTheFirstResponse() {
    for (String path : List.of(HOOK, HTTP + "/pass-on", HTTP + "/ask-first")) {
      String first = till.post(path, PAYMENT, KEY, SIGNED);

      assertThat(first).contains("/receipt/");
      assertThat(till.post(path, PAYMENT, KEY, "Signature: guessed")).contains("key_expired");
      assertThat(till.post(path, PAYMENT, KEY, SIGNED + ", but later")).isEqualTo(first);
      assertThat(till.post(path, PAYMENT, KEY, SIGNED)).isEqualTo(first);
    }
    assertThat(List.of(cents("x"), cents("other"))).containsExactly("110", "5");
  }

  @Test
  void requestWasRejected_aLateCopyOfItIsRejectedToo() {
    String withdrawal = "{\"id\":\"p\",\"cents\":-101}";
    assertThat(till.post(HOOK, withdrawal, KEY, SIGNED)).contains("overdrawn");
    till.post(TIP, "");

    assertThat(till.post(HOOK, withdrawal, KEY, SIGNED)).startsWith("HTTP/1.1 409");
  }

  @Test
  void nobodyElseCanHaveTheKey_aRejectionHoldsForACopyThatCameAnotherWay() throws Exception {
    String withdrawal = "{\"id\":\"p\",\"cents\":-101}";
    String reader = bearer("read:till/*", Duration.ofHours(1));
    String uuid =
        "Idempotency-Key: " + new UUID(till.node.loop.wallMillis() << 16 | 0x7000, Long.MIN_VALUE);
    assertThat(till.post(HOOK, withdrawal, uuid, SIGNED)).contains("overdrawn");
    assertThat(till.post(HOOK, withdrawal, KEY, SIGNED, reader)).contains("overdrawn");
    till.post(TIP, "");

    assertThat(till.post(HOOK, withdrawal, uuid, SIGNED, "Via: b")).contains("overdrawn");
    assertThat(till.post(HOOK, withdrawal, KEY, SIGNED, reader, "Via: b")).contains("overdrawn");
  }

  @Test
  void refusalShowsARandomId_theDeliveryUnderItsKeyDrawsAnother() {
    String before = till.post(HOOK, PAYMENT, KEY);

    String id = bodyOf(till.post(HOOK, PAYMENT, KEY, SIGNED)).replace("/receipt/", "");

    assertThat(id).hasSize(36);
    assertThat(before).contains("x-incident").doesNotContain(id);
  }

  @Test
  void handlerWouldAnswerARepeatWithAnotherSuccess_theRepeatGetsTheFirstResponse() {
    String first = till.post(HTTP + "/create", "", KEY, SIGNED);

    assertThat(first).startsWith("HTTP/1.1 201");
    assertThat(till.post(HTTP + "/create", "", KEY, SIGNED + ", but later")).isEqualTo(first);
  }

  @Test
  void retrySpellsItsPathAnotherWay_itIsNotApplied() {
    till.post(HOOK, PAYMENT, KEY, SIGNED);

    till.post(HTTP + "/h%6Fok", PAYMENT, KEY, SIGNED);

    assertThat(cents("x")).isEqualTo("105");
  }

  @ParameterizedTest
  @ValueSource(ints = {Formats.THIRD, Formats.FOURTH})
  void tokensAreTurnedOnOrOff_aRetryWithoutOneIsRefused(int format) {
    till.setFormat(format);
    HttpSecurity withTokens = till.node.security;
    var open = new AccessControl(Optional.empty(), Optional.empty(), ClientLimits.DEFAULTS);
    till.post(TIP, "", "Idempotency-Key: on");

    till.node.security = new HttpSecurity(Optional.empty(), open, ClientLimits.DEFAULTS);
    assertThat(till.post(TIP, "", "Idempotency-Key: on")).contains("key_expired");
    assertThat(till.post(TIP, "", "Idempotency-Key: \"off\"")).startsWith("HTTP/1.1 200");
    till.node.security = withTokens;

    assertThat(till.post(TIP, "", "Idempotency-Key: off")).contains("key_expired");
    assertThat(cents("x")).isEqualTo("102");
  }

  @Test
  void retryHasALongExpiredTokenWithoutAScope_itIsRefused() throws Exception {
    assertThat(till.post(TIP, "", KEY, bearerWithoutScope("s", 1))).startsWith("HTTP/1.1 401");
  }

  @Test
  void anotherSystemsTokenHasAnUnknownKey_theHandlerStillRuns() throws Exception {
    keys = SigningKeys.NONE;
    isFetchingKeys = true;

    assertThat(till.post(TIP, "", KEY, bearerWithoutScope("t", 9_999_999_999L)))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void requestIsHalfDoneAsTheFormatRises_itsRetryFinishesIt() {
    till.setFormat(Formats.THIRD);
    assertThat(till.post(HTTP + "/order", "", KEY, SIGNED)).contains("\"retryable\":true");
    assertThat(cents("other")).isEqualTo("1");
    till.setFormat(Formats.FOURTH);

    assertThat(till.post(HTTP + "/order", "", KEY, SIGNED, "Stock: 1")).endsWith("\r\n101");

    assertThat(cents("other")).isEqualTo("1");
  }

  @Test
  void refusalIsRunAgainAndThenCallsIndependently_aRetryDoesNotRepeatThatCall() {
    Till.REFUSES_NEXT_ORDER.add("late");
    assertThat(till.post(HTTP + "/order?late", "", KEY, SIGNED)).contains("\"retryable\":true");

    till.post(HTTP + "/order?late", "", KEY, SIGNED, "Stock: 1");

    assertThat(List.of(cents("x"), cents("other"))).containsExactly("101", "1");
  }

  @Test
  void handlerRecognisesARepeatAndDrawsAnId_itIsTheFirstOne() {
    String first = till.post(HTTP + "/once", "", KEY, SIGNED);

    assertThat(till.post(HTTP + "/once", "", KEY, SIGNED + ", but later")).isEqualTo(first);
  }

  @Test
  void requestIsHalfDoneAsTokensAreTurnedOff_itsRetryIsRefused() {
    till.post(HTTP + "/order", "", KEY, SIGNED);
    var open = new AccessControl(Optional.empty(), Optional.empty(), ClientLimits.DEFAULTS);
    till.node.security = new HttpSecurity(Optional.empty(), open, ClientLimits.DEFAULTS);

    assertThat(till.post(HTTP + "/order", "", KEY, SIGNED)).contains("key_expired");
    assertThat(cents("other")).isEqualTo("1");
  }

  @Test
  void retryHasATokenWithoutAScopeOrAKnownKey_itAppliesOnce() throws Exception {
    String token = bearerWithoutScope("s", 9_999_999_999L);
    till.post(TIP, "", KEY, token);

    assertThat(tipAtEdgeWithoutKeys(token)).contains("key_expired");
    assertThat(till.post(TIP, "", KEY, bearerWithoutScope("t", 9_999_999_999L)))
        .contains("key_expired");
    assertThat(cents("x")).isEqualTo("101");
  }

  @Test
  void suchARetryComesAfterTheKeyWindow_itIsNotApplied() throws Exception {
    String token = bearerWithoutScope("s", 9_999_999_999L);
    assertThat(till.post(TIP, "", KEY, token)).endsWith("\r\n101");
    till.node.loop.runFor(Duration.ofMinutes(70).toMillis());

    assertThat(till.post(TIP, "", KEY, token)).contains("key_expired");
    assertThat(tipAtEdgeWithoutKeys(token)).contains("key_expired");
    assertThat(cents("x")).isEqualTo("101");
  }

  @Test
  void onlyALateRetrysEdgeKnowsTheTokensKey_itIsNotApplied() throws Exception {
    String token = bearerWithoutScope("s", 9_999_999_999L);
    assertThat(tipAtEdgeWithoutKeys(token)).endsWith("\r\n101");
    till.node.loop.runFor(Duration.ofMinutes(70).toMillis());

    assertThat(till.post(TIP, "", KEY, token)).contains("key_expired");
    assertThat(cents("x")).isEqualTo("101");
  }

  /** The wanted outcome is key_expired. To that edge, the new token looks like a forged one. */
  @Test
  void suchALateRetryHasARenewedToken_itIsNotApplied_expectedToFail() throws Exception {
    till.post(TIP, "", KEY, bearerWithoutScope("s", 9_999_999_998L));
    till.node.loop.runFor(Duration.ofMinutes(70).toMillis());

    assertThat(tipAtEdgeWithoutKeys(bearerWithoutScope("s", 9_999_999_999L))).endsWith("\r\n102");
  }

  @ParameterizedTest
  @CsvSource({"s,t", "t,s"})
  void subjectAndImpostorUseOneKeyAWindowApart_neitherNoticesTheOther(String first, String second)
      throws Exception {
    till.post(TIP, "", KEY, bearerWithoutScope(first, 9_999_999_999L));
    till.node.loop.runFor(Duration.ofMinutes(70).toMillis());

    assertThat(till.post(TIP, "", KEY, bearerWithoutScope(second, 9_999_999_999L)))
        .endsWith("\r\n102");
  }

  @Test
  void onlyTheRetrysEdgeKnowsTheTokensKey_itAppliesOnce() throws Exception {
    String token = bearerWithoutScope("s", 9_999_999_999L);
    assertThat(tipAtEdgeWithoutKeys(token)).endsWith("\r\n101");
    // By then the host has to ask storage for the key.
    till.node.loop.runFor(10_000);

    assertThat(till.post(TIP, "", KEY, token)).contains("key_expired");
    assertThat(cents("x")).isEqualTo("101");
  }

  @Test
  void strangerClaimsToBeASubject_thatOnesKeyStaysFree() throws Exception {
    till.post(TIP, "", KEY, bearerWithoutScope("t", 9_999_999_999L));

    assertThat(till.post(TIP, "", KEY, bearerWithoutScope("s", 9_999_999_999L)))
        .endsWith("\r\n102");
  }

  /** The wanted outcome is key_expired. To the host, this refusal looks like a success. */
  @Test
  void handlerWritesAndThenRefusesWithA200_aStrangerLearnsNothing_expectedToFail() {
    String first = till.post(HTTP + "/count-first?polite", PAYMENT, KEY, SIGNED);

    assertThat(till.post(HTTP + "/count-first?polite", PAYMENT, KEY))
        .contains("/receipt/")
        .isEqualTo(first);
  }

  /** The wanted outcome is key_expired. The run that judges the repeat ends at that call. */
  @ParameterizedTest
  @ValueSource(strings = {"/log-first", "/relay-first"})
  void handlerCallsIndependentlyBeforeItsCheck_aStrangerLearnsNothing_expectedToFail(String path) {
    String first = till.post(HTTP + path, PAYMENT, KEY, SIGNED);

    assertThat(till.post(HTTP + path, PAYMENT, KEY)).contains("/receipt/").isEqualTo(first);
    assertThat(List.of(cents("x"), cents("other"))).containsExactly("105", "1");
  }

  /**
   * The wanted outcome is a 200. To the host, that call looks like the record of a failed login.
   */
  @Test
  void handlerCallsIndependentlyOnlyForARepeat_itsSenderIsAnswered_expectedToFail() {
    String path = HTTP + "/sign-up?count-repeats";
    assertThat(till.post(path, "", KEY, SIGNED)).endsWith("\r\n101");

    assertThat(till.post(path, "", KEY, SIGNED + ", but later")).contains("key_expired");
    assertThat(List.of(cents("x"), cents("other"))).containsExactly("101", "0");
  }

  @Test
  void handlerWritesToAnotherObjectBeforeItsCheck_aStrangerLearnsNothing() {
    String path = "/count-first";
    String first = till.post(HTTP + path, PAYMENT, KEY, SIGNED);

    assertThat(first).contains("/receipt/");
    assertThat(till.post(HTTP + path, PAYMENT, KEY))
        .contains("key_expired")
        .doesNotContain("/receipt/");
    assertThat(till.post(HTTP + path, PAYMENT, KEY, SIGNED + ", but later")).isEqualTo(first);
    assertThat(List.of(cents("x"), cents("other"))).containsExactly("105", "1");
  }

  @Test
  void handlerDrawsAnIdBeforeItRecognisesARepeat_itsAnswerIsShownUnlessItHoldsTheId() {
    till.post(HTTP + "/sign-up", "", KEY, SIGNED);

    assertThat(till.post(HTTP + "/sign-up", "", KEY, SIGNED + ", but later"))
        .endsWith("seen before");
    assertThat(till.post(HTTP + "/sign-up", "", KEY, SIGNED, "Echo: 1")).contains("key_expired");
  }

  @Test
  void calleeDrawsANumberAndRejects_aRepeatGetsTheSavedNumber() {
    String first = till.post(HTTP + "/queue", "", KEY, SIGNED);

    assertThat(till.post(HTTP + "/queue", "", KEY, SIGNED + ", but later"))
        .isEqualTo(first)
        .endsWith("number 1");
  }

  @Test
  void aRefusalWasCounted_furtherGuessesUnderItsKeyTellNothing() {
    String first = till.post(HTTP + "/log-first", PAYMENT, KEY, "Signature: guessed");

    assertThat(till.post(HTTP + "/log-first", PAYMENT, KEY, SIGNED))
        .isEqualTo(first)
        .startsWith("HTTP/1.1 401");
  }

  @Test
  void handlerLogsAFailedCheckIndependently_aStrangerLearnsNothing() {
    assertThat(till.post(HTTP + "/log-failures", PAYMENT, KEY, SIGNED)).contains("/receipt/");

    assertThat(till.post(HTTP + "/log-failures", PAYMENT, KEY)).contains("key_expired");
  }

  @Test
  void retryMeetsAnEdgeThatHasAnotherFormat_itIsNotApplied() {
    till.post(TIP, "", "Idempotency-Key: new");
    till.setFormat(Formats.THIRD);
    till.post(TIP, "", "Idempotency-Key: new");
    till.post(TIP, "", "Idempotency-Key: old");
    till.setFormat(Formats.FOURTH);
    till.post(TIP, "", "Idempotency-Key: old");

    assertThat(cents("x")).isEqualTo("102");
  }

  @Test
  void foreignPageSendsANewToken_theHandlerDoesNotSeeIt() throws Exception {
    till.post("/v1/objects/depot/x/add", "", bearer("write:depot/x", Duration.ofHours(1)));

    assertThat(till.post("/v1/http/depot/x/hook", "", writer, "Origin: null"))
        .contains("x-headers")
        .doesNotContain("Bearer");
  }

  @Test
  void strangerNamesAnUnknownRegion_usedAndUnusedNamesLookAlike() {
    for (String name : List.of("till/x", "till/unused", "counter/unused")) {
      String path = "/v1/http/" + name + "/";
      assertThat(till.send("GET", path, "", "Tenure-Home: nowhere"))
          .isEqualTo(till.send("GET", path, ""));
    }
  }

  @Test
  void bodyDoesNotFit_itIsRejected() {
    for (String body :
        List.of(
            "{\"id\":\"p\"}",
            "{\"id\":\"p\",\"cents\":5,\"cents\":1}",
            "{\"id\":\"müller\",\"cents\":5}",
            "{\"id\":\"p\",\"cents\":5,\"more\":" + "1".repeat(20_000) + "}",
            PAYMENT + PAYMENT,
            "null",
            "")) {
      assertThat(till.post(HOOK, body, SIGNED)).startsWith("HTTP/1.1 409").contains("bad_body");
    }
    String withMark =
        RawClient.bytes(0xef, 0xbb, 0xbf) + "{\"id\":\"p\",\"more\":[1],\"cents\":5}\r\n";
    assertThat(till.post(HOOK, withMark, SIGNED)).startsWith("HTTP/1.1 200");
  }

  @Test
  void readOnlyAdminTokenAsksForTheMapThatHasTheSecretOfIds_itIsRefused() throws Exception {
    String token = "t".repeat(32);
    var admin = AdminTokens.in(Files.writeString(folder.resolve("admin"), token + " read-only"));
    var access =
        new AccessControl(Optional.empty(), Optional.of(() -> admin), ClientLimits.DEFAULTS);
    till.node.security = new HttpSecurity(Optional.empty(), access, ClientLimits.DEFAULTS);

    assertThat(till.send("GET", "/v1/admin/backup/map", "", "Authorization: Bearer " + token))
        .startsWith("HTTP/1.1 403");
  }

  private String tipAtEdgeWithoutKeys(String token) {
    HttpSecurity usual = till.node.security;
    var other = Optional.of(new TokenVerifier(() -> SigningKeys.NONE, null, null));
    var access = new AccessControl(other, Optional.empty(), ClientLimits.DEFAULTS);
    till.node.security = new HttpSecurity(Optional.empty(), access, ClientLimits.DEFAULTS);
    String response = till.post(TIP, "", KEY, token);
    till.node.security = usual;
    return response;
  }

  private String cents(String name) {
    return bodyOf(till.post("/v1/objects/till/" + name + "/add", "{\"amount\":0}", writer));
  }

  private String bearer(String scope, Duration life) throws Exception {
    return "Authorization: Bearer " + issuer.issue("ada", List.of(scope), life);
  }

  private static String bearerWithoutScope(String letter, long expirySeconds) throws Exception {
    var claims = new Payload("{\"sub\":\"ada\",\"exp\":%d}".formatted(expirySeconds));
    var token = new JWSObject(new JWSHeader(JWSAlgorithm.HS256), claims);
    token.sign(new MACSigner(letter.repeat(64)));
    return "Authorization: Bearer " + token.serialize();
  }
}
