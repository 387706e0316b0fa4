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
import io.tenure.wire.CallerKeys;
import io.tenure.wire.ClusterMap;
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
  private static final String SIGNED_AFRESH = SIGNED + ", but later";
  private static final String ANOTHER_SENDER = SIGNED + ", but by another partner";
  private static final String HOOK = HTTP + "/hook";
  private static final String TIP = HTTP + "/tip";
  private static final String PAYMENT = "{\"id\":\"p\",\"cents\":5}";

  private final TillNode till = new TillNode();
  private final long startMillis = till.node.loop.wallMillis();
  @TempDir Path folder;
  private SigningKeys keys;
  private KeySource source;
  private boolean isFetchingKeys;
  private TokenIssuer issuer;
  private String writer;

  @BeforeEach
  void askForTokens() throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(64));
    keys = SigningKeys.inSecretFile(secret);
    source =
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
    useVerifier(new TokenVerifier(source, null, null));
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

  @Test
  void retryHasANarrowerTokenOrAForeignPage_itGetsTheFirstResponse() throws Exception {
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
      assertIsBare(200, till.post(path, PAYMENT, KEY, "Signature: guessed"));
      assertIsBare(200, till.post(path, PAYMENT, KEY, ANOTHER_SENDER));
      assertThat(till.post(path, PAYMENT, KEY, SIGNED, "X-Request-Id: 2")).isEqualTo(first);
    }
    assertThat(List.of(cents("x"), cents("other"))).containsExactly("110", "5");
  }

  @Test
  void deliveryIsSignedAfresh_itGetsTheFirstStatus() {
    for (String path : List.of(HOOK, HTTP + "/pass-on", HTTP + "/count-first")) {
      String first = till.post(path + "?plain", PAYMENT, KEY, SIGNED);

      assertThat(first).endsWith("thanks");
      assertIsBare(200, till.post(path + "?plain", PAYMENT, KEY));
      assertIsBare(200, till.post(path + "?plain", PAYMENT, KEY, SIGNED_AFRESH));
    }
    assertThat(List.of(cents("x"), cents("other"))).containsExactly("110", "6");
  }

  @Test
  void keyIsAUuidV7_aRepeatThatIsSignedAfreshGetsAnyFirstResponse() {
    for (String path : List.of(HOOK, HTTP + "/log-first")) {
      String first = till.post(path, PAYMENT, uuidKey(), SIGNED);

      assertThat(till.post(path, PAYMENT, uuidKey(), SIGNED_AFRESH))
          .isEqualTo(first)
          .contains("/receipt/");
    }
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
    String uuid = uuidKey();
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
  void handlerWouldAnswerARepeatWithAnotherSuccess_theRepeatGetsTheFirstStatus() {
    String first = till.post(HTTP + "/create", "", KEY, SIGNED);

    assertThat(first).startsWith("HTTP/1.1 201");
    assertIsBare(201, till.post(HTTP + "/create", "", KEY, SIGNED_AFRESH));
  }

  @Test
  void retrySpellsItsPathAnotherWay_itIsNotApplied() {
    till.post(HOOK, PAYMENT, KEY, SIGNED);

    till.post(HTTP + "/h%6Fok", PAYMENT, KEY, SIGNED);

    assertThat(cents("x")).isEqualTo("105");
  }

  @Test
  void tokensAreTurnedOnOrOff_aRetryWithoutOneIsRefused() {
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
    useVerifier(new TokenVerifier(source, "another", null));

    assertThat(till.post(TIP, "", KEY, bearerWithoutScope("t", 9_999_999_999L)))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void edgeCannotTellWhoseATokenIs_onlyARequestWithAKeyHasToBeRetried() throws Exception {
    String token = bearerWithoutScope("t", 9_999_999_999L);

    assertThat(till.post(TIP, "", KEY, token))
        .startsWith("HTTP/1.1 503")
        .contains("\"retryable\":true", "\"applied\":\"no\"", "--jwt-issuer");
    assertThat(till.post(TIP, "", token)).endsWith("\r\n101");
    assertThat(till.post(TIP, "", KEY, "Authorization: Bearer no-jwt")).endsWith("\r\n102");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 70})
  void oneOfTwoEdgesLacksTheKeyAndTheTokenIsRenewed_theRequestAppliesOnce(int minutes)
      throws Exception {
    var withoutKeys = new TokenVerifier(() -> SigningKeys.NONE, null, null);
    String first = bearerWithoutScope("s", 9_999_999_998L);
    String renewed = bearerWithoutScope("s", 9_999_999_999L);

    assertThat(tipAt(withoutKeys, first)).startsWith("HTTP/1.1 503");
    assertThat(till.post(TIP, "", KEY, renewed)).endsWith("\r\n101");
    till.node.loop.runFor(Duration.ofMinutes(minutes).toMillis());

    assertThat(tipAt(withoutKeys, first)).startsWith("HTTP/1.1 503");
    assertThat(cents("x")).isEqualTo("101");
  }

  @Test
  void requestWasLeftHalfDoneUnderTheSharedKey_itsRetryFinishesIt() {
    String order = HTTP + "/order";
    assertThat(postUnderSharedKey(order, SIGNED)).contains("\"retryable\":true");
    assertThat(cents("other")).isEqualTo("1");

    assertThat(till.post(order, "", KEY, SIGNED, "Stock: 1")).endsWith("\r\n101");

    assertThat(cents("other")).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource({"5, 5", "5, 6", "6, 6"})
  void requestIsHalfDone_aForgeryDoesNotBlockIt_andItsRetryKeepsItsIds(int before, int after) {
    till.setFormat(before);
    assertThat(till.post(HTTP + "/order", "", KEY, SIGNED)).contains("\"retryable\":true");
    till.setFormat(after);
    assertThat(till.post(HTTP + "/order", "", KEY)).startsWith("HTTP/1.1 401");
    assertThat(till.post(HTTP + "/order", "", KEY, SIGNED_AFRESH)).contains("\"retryable\":true");

    till.post(HTTP + "/order", "", KEY, SIGNED, "Stock: 1");

    assertThat(List.of(cents("x"), cents("other"))).containsExactly("101", "1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ask-first", "ask-apart", "have-asked", "ask-in-vain"})
  void requestIsHalfDone_aForgeryThatIsJudgedByAnotherObjectDoesNotBlockIt(String way) {
    String order = HTTP + "/order?" + way;
    assertThat(till.post(order, "", KEY, SIGNED)).contains("\"retryable\":true");
    assertIsBare(401, till.post(order, "", KEY));

    assertThat(till.post(order, "", KEY, SIGNED, "Stock: 1")).startsWith("HTTP/1.1 200");
    assertThat(List.of(cents("x"), cents("other"))).containsExactly("101", "1");
  }

  @Test
  void requestIsHalfDone_aForgerysRefusalShowsNoneOfItsIds() {
    till.post(HTTP + "/order", "", KEY, SIGNED);

    String refusal = till.post(HTTP + "/order", "", KEY);

    assertIsBare(401, refusal);
    assertThat(refusal).doesNotContainIgnoringCase("X-Incident");
  }

  @Test
  void refusalHasTheSameHeadersButAnotherBody_theDeliveryDrawsAnotherId() {
    String refused = till.post(HTTP + "/order", "refuse", KEY, SIGNED);

    String receipt = bodyOf(till.post(HTTP + "/order", "show", KEY, SIGNED));

    assertThat(refused).startsWith("HTTP/1.1 409").doesNotContain(receipt);
  }

  @Test
  void handlerRecognisesARepeatAndDrawsAnId_neitherTheFirstIdNorAnUnsavedOneIsShown() {
    till.post(HTTP + "/once", "", KEY, SIGNED);

    assertIsBare(200, till.post(HTTP + "/once", "", KEY, ANOTHER_SENDER));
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
  void retrysEdgeTakesTheTokenForAnotherSystems_itAppliesOnce() throws Exception {
    String token = bearerWithoutScope("s", 9_999_999_999L);
    till.post(TIP, "", KEY, token);

    assertThat(tipAtEdgeWithAnotherIssuer(token)).contains("key_expired");
    assertThat(cents("x")).isEqualTo("101");
  }

  @Test
  void suchARetryComesAfterTheKeyWindow_itIsNotApplied() throws Exception {
    String token = bearerWithoutScope("s", 9_999_999_999L);
    assertThat(till.post(TIP, "", KEY, token)).endsWith("\r\n101");
    till.node.loop.runFor(Duration.ofMinutes(70).toMillis());

    assertThat(till.post(TIP, "", KEY, token)).contains("key_expired");
    assertThat(tipAtEdgeWithAnotherIssuer(token)).contains("key_expired");
    assertThat(cents("x")).isEqualTo("101");
  }

  @Test
  void onlyALateRetrysEdgeAcceptsTheToken_itIsNotApplied() throws Exception {
    String token = bearerWithoutScope("s", 9_999_999_999L);
    assertThat(tipAtEdgeWithAnotherIssuer(token)).endsWith("\r\n101");
    till.node.loop.runFor(Duration.ofMinutes(70).toMillis());

    assertThat(till.post(TIP, "", KEY, token)).contains("key_expired");
    assertThat(cents("x")).isEqualTo("101");
  }

  @Test
  void subjectAndImpostorUseOneKeyAWindowApart_neitherNoticesTheOther() throws Exception {
    String forged = bearerWithoutScope("t", 9_999_999_999L);
    String genuine = bearerWithoutScope("s", 9_999_999_999L);
    String otherKey = "Idempotency-Key: event-2";
    till.post(TIP, "", KEY, genuine);
    postAt(withAnotherIssuer(), TIP, otherKey, forged);
    till.node.loop.runFor(Duration.ofMinutes(70).toMillis());

    assertThat(tipAtEdgeWithAnotherIssuer(forged)).endsWith("\r\n103");
    assertThat(till.post(TIP, "", otherKey, genuine)).endsWith("\r\n104");
  }

  @Test
  void onlyTheRetrysEdgeAcceptsTheToken_itAppliesOnce() throws Exception {
    String token = bearerWithoutScope("s", 9_999_999_999L);
    assertThat(tipAtEdgeWithAnotherIssuer(token)).endsWith("\r\n101");
    // By then the host has to ask storage for the key.
    till.node.loop.runFor(10_000);

    assertThat(till.post(TIP, "", KEY, token)).contains("key_expired");
    assertThat(cents("x")).isEqualTo("101");
  }

  @Test
  void strangerClaimsToBeASubject_thatOnesKeyStaysFree() throws Exception {
    assertThat(tipAtEdgeWithAnotherIssuer(bearerWithoutScope("t", 9_999_999_999L)))
        .endsWith("\r\n101");

    assertThat(till.post(TIP, "", KEY, bearerWithoutScope("s", 9_999_999_999L)))
        .endsWith("\r\n102");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/count-first",
        "/count-first?polite",
        "/log-first",
        "/log-first?plain",
        "/relay-first"
      })
  void handlerWritesBeforeItsCheck_aStrangerLearnsOnlyTheStatus(String path) {
    String first = till.post(HTTP + path, PAYMENT, KEY, SIGNED);

    assertThat(first).startsWith("HTTP/1.1 200");
    assertIsBare(200, till.post(HTTP + path, PAYMENT, KEY));
    assertThat(till.post(HTTP + path, PAYMENT, KEY, SIGNED)).isEqualTo(first);
    assertThat(List.of(cents("x"), cents("other"))).containsExactly("105", "1");
  }

  @Test
  void handlerCallsIndependentlyForARepeat_theCallIsNotMade() {
    String path = HTTP + "/sign-up?count-repeats";
    assertThat(till.post(path, "", KEY, SIGNED)).endsWith("\r\n101");

    assertIsBare(200, till.post(path, "", KEY, SIGNED_AFRESH));
    assertThat(List.of(cents("x"), cents("other"))).containsExactly("101", "0");
  }

  @Test
  void handlerDrawsAnIdBeforeItRecognisesARepeat_noAnswerToTheRepeatIsShown() {
    till.post(HTTP + "/sign-up", "", KEY, SIGNED);

    assertIsBare(200, till.post(HTTP + "/sign-up", "", KEY, SIGNED_AFRESH));
    assertIsBare(200, till.post(HTTP + "/sign-up", "", KEY, SIGNED, "Echo: 1"));
  }

  @Test
  void calleeDrawsANumberAndRejects_aRepeatGetsNoNumberButTheSavedOne() {
    String first = till.post(HTTP + "/queue", "", KEY, SIGNED);

    assertIsBare(202, till.post(HTTP + "/queue", "", KEY, SIGNED_AFRESH));
    assertThat(till.post(HTTP + "/queue", "", KEY, SIGNED)).isEqualTo(first).endsWith("number 1");
  }

  @Test
  void aRefusalWasCounted_furtherGuessesUnderItsKeyTellNothing() {
    String path = HTTP + "/count-first";
    String first = till.post(path, PAYMENT, KEY, "Signature: guessed");

    assertThat(till.post(path, PAYMENT, KEY, SIGNED))
        .contains("key_expired")
        .isEqualTo(till.post(path, PAYMENT, KEY, "Signature: guessed again"));
    assertThat(till.post(path, PAYMENT, KEY, "Signature: guessed"))
        .isEqualTo(first)
        .startsWith("HTTP/1.1 401");
  }

  @Test
  void senderWasRejectedAfterAnIndependentCall_aStrangerDoesNotReadWhy() {
    String withdrawal = "{\"id\":\"p\",\"cents\":-101}";
    assertThat(till.post(HTTP + "/log-first", withdrawal, KEY, SIGNED)).contains("overdrawn");

    assertThat(till.post(HTTP + "/log-first", withdrawal, KEY)).contains("key_expired");
  }

  @Test
  void handlerLogsAFailedCheckIndependently_aStrangerLearnsOnlyTheStatus() {
    assertThat(till.post(HTTP + "/log-failures", PAYMENT, KEY, SIGNED)).contains("/receipt/");

    assertIsBare(200, till.post(HTTP + "/log-failures", PAYMENT, KEY));
  }

  @Test
  void requestWasAppliedUnderTheSharedKey_itsRetryIsNotApplied() {
    assertThat(postUnderSharedKey(TIP, SIGNED)).endsWith("\r\n101");

    assertThat(till.post(TIP, "", KEY, SIGNED)).contains("key_expired");
    assertThat(cents("x")).isEqualTo("101");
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

  private static void assertIsBare(int status, String response) {
    assertThat(response).startsWith("HTTP/1.1 " + status).doesNotContain("text/plain", "json");
    assertThat(bodyOf(response)).isEmpty();
  }

  /** Up to the third format, all requests without a scope had their keys in one form. */
  private String postUnderSharedKey(String path, String signature) {
    HttpSecurity usual = till.node.security;
    till.node.security = HttpSecurity.OPEN;
    String shared = CallerKeys.scoped("stranger".repeat(33), "event-1");
    String response = till.post(path, "", "Idempotency-Key: " + shared, signature);
    till.node.security = usual;
    return response;
  }

  private String tipAtEdgeWithAnotherIssuer(String token) {
    return tipAt(withAnotherIssuer(), token);
  }

  private TokenVerifier withAnotherIssuer() {
    return new TokenVerifier(source, "another", null);
  }

  private String tipAt(TokenVerifier edge, String token) {
    return postAt(edge, TIP, KEY, token);
  }

  private String postAt(TokenVerifier edge, String path, String... headers) {
    HttpSecurity usual = till.node.security;
    useVerifier(edge);
    String response = till.post(path, "", headers);
    till.node.security = usual;
    return response;
  }

  private void useVerifier(TokenVerifier tokens) {
    var access = new AccessControl(Optional.of(tokens), Optional.empty(), ClientLimits.DEFAULTS);
    till.node.security = new HttpSecurity(Optional.empty(), access, ClientLimits.DEFAULTS);
  }

  private String uuidKey() {
    return "Idempotency-Key: " + new UUID(startMillis << 16 | 0x7000, Long.MIN_VALUE);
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
