package io.tenure.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
  record Label(String text, Json extra) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      1                  | 1.0
      100                | 1E+2
      -0.0120            | -12e-3
      0                  | -0.0e5
      1e99999999999      | 10e99999999998
      {"a":1,"b":[null]} | {"b":[null],"a":1.0}
      "A"                | "\\u0041"
      """)
  void sameMeaning_isEqual(String one, String other) {
    assertThat(Json.parse(one)).isEqualTo(Json.parse(other)).hasSameHashCodeAs(Json.parse(other));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      1                | "1"
      1                | -1
      10               | 1
      9007199254740993 | 9007199254740992
      0.1              | 0.10000000000000000001
      [1,2]            | [2,1]
      {"a":null}       | {}
      []               | {}
      "\\ud800"        | "?"
      """)
  void otherMeaning_isNotEqual(String one, String other) {
    assertThat(Json.parse(one)).isNotEqualTo(Json.parse(other));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{", "[1,]", "1 2", "NaN"})
  void textThatIsNotOneValue_isRefused(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Json.parse(text));
  }

  @Test
  void memberThatTheTypeLacks_isRefused_unlessTheTypeAsksForAPart() {
    @JsonIgnoreProperties(ignoreUnknown = true)
    record Part(String text) {}
    Json json = Json.parse("{\"text\":\"hi\",\"colour\":\"red\"}");
    assertThatIllegalArgumentException().isThrownBy(() -> json.as(Label.class));
    assertThat(json.as(Part.class)).isEqualTo(new Part("hi"));
    assertThat(new Caller("ann", Json.of(Map.of("label", json))).claim("label", Label.class))
        .contains(new Label("hi", null));
    assertThat(Json.parse("5").as(long.class)).isEqualTo(5);
  }

  @Test
  void javaValue_goesThereAndBack() {
    var label = new Label("hi", Json.parse("[ 1.10 ]"));
    assertThat(Json.of(label)).hasToString("{\"text\":\"hi\",\"extra\":[1.10]}");
    assertThat(Json.of(label).as(Label.class)).isEqualTo(label);
    assertThat(Json.of(null)).isNull();
  }
}
