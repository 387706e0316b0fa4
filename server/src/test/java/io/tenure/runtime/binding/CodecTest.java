package io.tenure.runtime.binding;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import io.tenure.api.spi.JsonMapping;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;

/** However a codec saves work, it gives what Jackson gives for each value alone. */
class CodecTest {
  @JsonDeserialize(using = Hasty.class)
  record Head(int first) {}

  static final class Hasty extends ValueDeserializer<Head> {
    @Override
    public Head deserialize(JsonParser in, DeserializationContext context) {
      return new Head(in.nextIntValue(0));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"0", "-7", "999999999999999999", "9223372036854775807", "1.0", "\"5\"", "null"})
  void storedNumber_isReadAndWrittenAsByJackson(String stored) {
    Codec codec = Codec.forValues(Long.class);
    Long expected = JsonMapping.VALUES.readValue(stored, Long.class);
    assertThat(codec.<Long>decode(ByteString.copyFromUtf8(stored))).isEqualTo(expected);
    assertThat(codec.encode(expected).toStringUtf8()).isEqualTo(Objects.toString(expected));
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "1e999", "\"é\\ud800\\n\"", "{ \"a\": [1.50, null, \"😀\"] }"})
  void storedJson_comesBackAsItWentIn(String text) {
    Codec codec = Codec.forValues(Json.class);
    Json json = Json.parse(text);
    Json back = codec.decode(codec.encode(json));
    assertThat(back).isEqualTo(json);
    assertThat(Objects.toString(back)).isEqualTo(Objects.toString(json));
  }

  @Test
  void valuesReadTogether_doNotRunIntoEachOther() {
    assertThat(Codec.forValues(Object.class).decodeValues(entries("1", "2", "[3]", "null", "\"\"")))
        .containsExactly(1, 2, List.of(3), null, "");
  }

  @Test
  void deserializerThatStopsEarly_leavesTheNextValueWhole() {
    assertThat(Codec.forValues(Head.class).decodeValues(entries("[1,[2]]", "[3]")))
        .containsExactly(new Head(1), new Head(3));
  }

  private static List<Map.Entry<ByteString, ByteString>> entries(String... values) {
    return Stream.of(values)
        .map(value -> Map.entry(ByteString.EMPTY, ByteString.copyFromUtf8(value)))
        .toList();
  }
}
