package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.admission.Budgets;
import io.tenure.fuzz.Wire;
import io.tenure.security.tokens.SigningKeys;
import io.tenure.security.tokens.TokenIssuer;
import io.tenure.security.tokens.TokenVerifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A socket changes its token while its calls wait for admission to an overloaded object. */
class WaitingCallsTokenTest {
  private final OneNode node = new OneNode();
  private final Wire wire = new Wire();

  @TempDir Path folder;
  private TokenIssuer issuer;

  @BeforeEach
  void openASocketOnAnOverloadedObject() throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(64));
    SigningKeys keys = SigningKeys.inSecretFile(secret);
    var tokens = Optional.of(new TokenVerifier(() -> keys, null, null));
    var access = new AccessControl(tokens, Optional.empty(), ClientLimits.DEFAULTS);
    node.security = new HttpSecurity(Optional.empty(), access, ClientLimits.DEFAULTS);
    issuer = new TokenIssuer(secret, null, null);
    var routes = node.routes(wire.channel.eventLoop(), Budgets.ofHeap());
    HttpServer.install(wire.channel, routes);
    send(
        1100,
        "GET /v1/objects/counter/c?access_token=%s HTTP/1.1\r\n%s\r\n"
            .formatted(tokenTo("write"), RawClient.UPGRADE_HEADERS));
    node.objectPressure = 900;
    assertThat(send(50, add(1))).contains("'result','id':1,");
  }

  @AfterEach
  void hangUp() {
    wire.hangUp();
  }

  @ParameterizedTest
  @CsvSource({"read, write, error, result", "write, read, result, error"})
  void eachCallIsJudgedByTheTokenThatItWasSentUnder(
      String first, String second, String underFirst, String underSecond) throws Exception {
    node.heldReplies = new ArrayList<>();
    send(10, add(2));
    send(1, auth(3, first));

    String heard = send(1, add(4) + add(5) + auth(6, second) + add(7));
    assertThat(heard).contains("'result','id':6,").doesNotContain("'id':5");
    List<Runnable> held = node.heldReplies;
    node.heldReplies = null;
    held.forEach(node.loop::execute);

    assertThat(send(100, ""))
        .contains(underFirst + "','id':4,", underFirst + "','id':5,", underSecond + "','id':7,")
        .doesNotContain("overloaded");
  }

  @Test
  void aSocketGoesOnSendingWhileItsCallsWait_noneOfThemRunsOnceTheFirstIsOverdue() {
    node.heldReplies = new ArrayList<>();
    for (int id = 2; id <= 6; id++) {
      send(1, add(id));
    }
    assertThat(wire.channel.config().isAutoRead()).isFalse();

    wire.channel.advanceTimeBy(300, TimeUnit.MILLISECONDS);
    wire.channel.runScheduledPendingTasks();
    send(300, "");

    assertThat(send(150, "")).contains("'error','id':3,", "'error','id':6,");
  }

  /** Returns all that has come back within so long. */
  private String send(int millis, String bytes) {
    wire.send(bytes.getBytes(ISO_8859_1));
    node.loop.runFor(millis);
    wire.settle();
    return new String(wire.received(), ISO_8859_1).replace('"', '\'');
  }

  private String tokenTo(String access) throws Exception {
    return issuer.issue("ann", List.of(access + ":*/*"), Duration.ofDays(1));
  }

  private String auth(int id, String access) throws Exception {
    return frame("{'t':'auth','id':%d,'token':'%s'}".formatted(id, tokenTo(access)));
  }

  private static String add(int id) {
    return frame("{'t':'call','id':%d,'method':'add','args':{'by':1}}".formatted(id));
  }

  private static String frame(String text) {
    return RawClient.frame(0x81, text.replace('\'', '"'));
  }
}
