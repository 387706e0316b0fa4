package io.tenure.runtime.fields;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.ValueCodec;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StateEntryTest {
  @SuppressWarnings("ArrayRecordComponent") // Nothing compares it.
  record Order(
      String note,
      List<Integer> counts,
      TreeMap<String, Double> prices,
      Instant placed,
      BigDecimal total,
      DayOfWeek day,
      AtomicLong views,
      Json extra,
      byte[] photo,
      Long missing) {}

  private static final ByteString CELL = FieldKeys.head(FieldKind.CELL, "order");
  private static final ByteString ORDER =
      stored(
          new Order(
              "say \"hi\"",
              List.of(1, 2),
              new TreeMap<>(Map.of("tea", 1.5)),
              Instant.parse("2020-01-02T03:04:05Z"),
              new BigDecimal("12.50"),
              DayOfWeek.MONDAY,
              new AtomicLong(7),
              Json.parse("{\"a\":[true]}"),
              new byte[] {1, -1},
              null));

  private static ByteString stored(Object value) {
    var types = new DeclaredTypes(StateEntryTest.class.getClassLoader());
    return new ValueCodec(types, value.getClass()).encode(value, ValueCodec.FIRST_VERSION);
  }

  @Test
  void cellHoldsARecord_allOfItIsShownWithoutItsClass() {
    String text =
        """
        {"note": "say \\"hi\\"", "counts": [1, 2], "prices": {"tea": 1.5}, \
        "placed": "2020-01-02T03:04:05Z", "total": "12.50", "day": "MONDAY", \
        "views": AtomicLong(7), "extra": {"a":[true]}, "photo": 0x01ff, "missing": null}\
        """;
    assertThat(StateEntry.of(CELL, ORDER)).isEqualTo(new StateEntry("cell", "order", null, text));
  }

  @Test
  void entriesOfMapsAndLogs_showTheirFieldAndKey() {
    ByteString inMap = FieldKeys.mapEntry(FieldKeys.mapPrefix("größen"), "k/é");
    ByteString inLog = FieldKeys.logEntry(FieldKeys.logPrefix("lines"), 300);

    assertThat(StateEntry.of(inMap, stored(5L)))
        .isEqualTo(new StateEntry("map", "größen", "k/é", "5"));
    assertThat(StateEntry.of(inLog, stored(Json.parse("[1]"))))
        .isEqualTo(new StateEntry("log", "lines", "300", "[1]"));
  }

  @Test
  void valueIsLarge_isCutShort() {
    String[] words = Collections.nCopies(50_000, "word").toArray(String[]::new);

    assertThat(StateEntry.of(CELL, stored(words)).value()).hasSize(2_001).endsWith("…");
  }

  @Test
  void bytesMakeNoSense_somethingShortIsShownAndNothingIsThrown() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      byte[] key = CELL.toByteArray();
      byte[] value = ORDER.toByteArray();
      key[random.nextInt(key.length)] = (byte) random.nextInt(i % 2 == 0 ? 5 : 256);
      for (int changes = random.nextInt(4); changes > 0; changes--) {
        value[random.nextInt(value.length)] = (byte) random.nextInt(i % 3 == 0 ? 256 : 20);
      }

      StateEntry entry = StateEntry.of(ByteString.copyFrom(key), ByteString.copyFrom(value));

      assertThat(entry.value()).hasSizeLessThanOrEqualTo(2_001);
    }
  }
}
