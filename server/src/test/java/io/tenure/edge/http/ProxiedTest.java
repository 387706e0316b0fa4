package io.tenure.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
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
}
