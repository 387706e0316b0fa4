package io.tenure.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BuiltInTypeTest {
  @ParameterizedTest
  @ValueSource(strings = {".application", "%2Eapplication"})
  void aClientCallsTheTypeThatDescribesTheApplication_theEdgeAsksNobody(String type) {
    var node = new OneNode();
    List<Object> sent = new ArrayList<>();
    node.network = (message, _) -> sent.add(message);

    String answer =
        new Conversation(node).send("GET /v1/objects/" + type + "/x/openapi", "").hear();

    assertThat(answer).contains("unknown_type");
    assertThat(sent).noneMatch(message -> message.toString().contains(".application"));
  }
}
