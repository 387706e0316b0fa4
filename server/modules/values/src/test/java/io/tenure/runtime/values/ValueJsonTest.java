package io.tenure.runtime.values;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ValueJsonTest {
  record Holder(List<Object> all) {}

  private static ByteString stored(Object... values) {
    return new ValueCodec(new DeclaredTypes(ValueJsonTest.class.getClassLoader()), Holder.class)
        .encode(new Holder(List.of(values)), ValueCodec.FIRST_VERSION);
  }

  @Test
  void javaValuesBecomeThePlainJsonThatAWarehouseExpects() {
    ByteString value =
        stored(
            Long.MAX_VALUE,
            new BigDecimal("1.50"),
            Double.NaN,
            LocalDate.of(2027, 1, 10),
            Duration.ofSeconds(90),
            new byte[] {1, 2},
            Optional.of("a\nb"),
            new TreeMap<>(Map.of(7, true)));

    assertThat(ValueJson.of(value))
        .contains(
            """
            {"all":[9223372036854775807,1.50,"NaN","2027-01-10","PT1M30S","AQI=","a\\nb",{"7":true}]}""");
  }

  @Test
  void aSharedPartIsWrittenInBothPlaces() {
    var shared = new ArrayList<>(List.of(1));
    assertThat(ValueJson.of(stored(shared, shared))).contains("{\"all\":[[1],[1]]}");
  }

  @Test
  void storedJsonKeepsItsDigitsAndItsHalfCharacters_andTakesOneLine() {
    assertThat(ValueJson.of(ByteString.copyFromUtf8("{ \"n\":\n 1.0e400, \"s\": \"\\ud800\" }")))
        .contains("{\"n\":1.0e400,\"s\":\"\\ud800\"}");
  }

  @Test
  void textHasCharactersAtWhichSomeReadersCutLines_theyAreEscaped() {
    assertThat(ValueJson.of(stored("\u0085\u2028\u2029")))
        .contains("{\"all\":[\"\\u0085\\u2028\\u2029\"]}");
  }

  @Test
  void whatIsNoWholeValueHasNoJson() {
    ByteString whole = stored(1L, "text", LocalDate.EPOCH);
    for (int size = 0; size < whole.size(); size++) {
      assertThat(ValueJson.of(whole.substring(0, size))).as("%d bytes", size).isEmpty();
    }
    assertThat(ValueJson.of(ByteString.copyFromUtf8("1}\n{\"object\": \"forged\""))).isEmpty();
  }
}
