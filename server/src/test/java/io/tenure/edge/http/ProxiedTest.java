package io.tenure.edge.http;

import static io.tenure.edge.http.Conversation.UPGRADE;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProxiedTest {
  @ParameterizedTest
  @ValueSource(strings = {"Via", "Forwarded", "X-Forwarded-For", "X-Real-IP"})
  void callHasComeThroughAProxy_itsAnswerSaysSo(String header) {
    var client = new Conversation(new OneNode());
    String add = "POST /v1/objects/counter/x/add";

    assertThat(client.send(add, "{}", header + ": any").hear()).contains("Tenure-Proxied: true");
    assertThat(client.send(add, "{}").hear()).doesNotContain("Tenure-Proxied");
  }

  @ParameterizedTest
  @CsvSource({
    "ann%2F..%2Fbob/add, /v1/objects/counter/bob/add, 400",
    "%2Fbob/add, /v1/objects/counter/bob/add, 400",
    "%2562ob/add, /v1/objects/counter/%62ob/add, 400",
    "..%2F..%2Fadmin/vouch, /v1/admin/vouch, 400",
    "bob%2Fadd, /v1/objects/counter/bob/add, 400",
    "a%40b%C3%A9/add, /v1/objects/counter/a@b%c3%a9/add, 200"
  })
  void pathArrivesOtherwiseThanItWasSent_itIsServedOnlyIfItMeansTheSame(
      String sent, String arrived, int status) {
    String answer =
        answerTo("POST " + arrived, "{'by':1}", "Tenure-Path: /v1/objects/counter/" + sent);

    assertThat(answer)
        .startsWith("HTTP/1.1 " + status)
        .contains(status == 400 ? "proxy has changed" : "\n1");
  }

  @Test
  void socketRepeatsItsPathAsASubprotocol_itIsCheckedToo() {
    String offer = "Sec-WebSocket-Protocol: tenure, path.%2Fv1%2Fobjects%2Fchat%2F%252Fbob";

    assertThat(answerTo("GET /v1/objects/chat/bob", "", UPGRADE, offer))
        .contains("proxy has changed");
    assertThat(answerTo("GET /v1/objects/chat/%2Fbob", "", UPGRADE, offer)).contains("'hello'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/objects/counter/x/get",
        "/v1/objects/none/x/get",
        "/v1/objects/counter/x/add",
        "/v1/generation",
        "/v1/admin/shards",
        "/readyz/edge",
        "/metrics"
      })
  void anythingIsRead_noCacheMayKeepTheAnswer(String path) {
    assertThat(answerTo("GET " + path, "")).containsOnlyOnce("cache-control: no-store");
  }

  @Test
  void theSocketCheckIsAsked_itAnswersBothARequestAndAnUpgrade() {
    assertThat(answerTo("GET /healthz/socket", "")).startsWith("HTTP/1.1 200");
    assertThat(answerTo("GET /healthz/socket", "", UPGRADE))
        .startsWith("HTTP/1.1 101")
        .contains("sec-websocket-accept: ICX+Yqv66kxgM0FcWaLWlFLwTAI=");
  }

  @Test
  void pageAddsTracingHeaders_thePreflightAllowsThem() {
    String answer =
        answerTo(
            "OPTIONS /v1/objects/counter/x/add",
            "",
            "Access-Control-Request-Method: POST",
            "Access-Control-Request-Headers: authorization,baggage,x-b3-spanid");

    assertThat(answer).contains("allow-headers: authorization,baggage,x-b3-spanid\r\n");
  }

  @Test
  void bodyHasAContentEncoding_onlyCompressionIsRefused() {
    String add = "POST /v1/objects/counter/x/add";

    assertThat(answerTo(add, "xyz", "Content-Encoding: br")).contains("send it uncompressed");
    assertThat(answerTo(add, "{'by':1}", "Content-Encoding: UTF-8")).startsWith("HTTP/1.1 200");
  }

  private static String answerTo(String request, String body, String... headers) {
    return new Conversation(new OneNode()).send(request, body, headers).hear();
  }
}
