package io.tenure.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Dead letters whose payloads are beyond the usual limits of a parser. */
class LetterPagesTest {
  static Stream<String> payloads() {
    return Stream.of(
            "1e99999999999",
            "0.10000000000000000000010",
            "9".repeat(1200),
            "[".repeat(5000) + "]".repeat(5000),
            "{\"%s\":true}".formatted("n".repeat(60_000)),
            "{\"a\":1,\"a\":\"}\"}")
        .flatMap(value -> Stream.of(value, "[" + value + "]"));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("payloads")
  void payloadIsOdd_itAndTheNextLetterArriveWhole(String payload) {
    String letter = "{\"id\":7,\"effect\":{\"input\":%s,\"type\":\"Mail\"}}".formatted(payload);

    JsonNode page =
        LetterPages.parse("{\"letters\":[%s,%s],\"lastId\":8}".formatted(letter, letter));

    assertThat(page.path("letters").values())
        .map(JsonNode::toString)
        .containsExactly(letter, letter);
    assertThat(page.at("/letters/0/effect/input")).hasToString(payload);
    assertThat(page.path("lastId").asLong()).isEqualTo(8);
  }
}
