package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tenure.api.DurableObject;
import io.tenure.api.spi.JsonMapping;
import io.tenure.api.spi.WholeReading;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.util.Calendar;
import java.util.Date;
import java.util.Locale;
import java.util.Map;
import java.util.SimpleTimeZone;
import java.util.SortedMap;
import java.util.TimeZone;
import java.util.UUID;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Buffered members, the keys of maps, and the JDK's values that are text in JSON. */
class ExactTextsTest {
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
  sealed interface Payment {}

  record Card(byte months, double fee, Object amount) implements Payment {}

  record Split(Payment part) implements Payment {}

  record Size(byte width) {}

  record Flat(@JsonUnwrapped Size size) {}

  record Formatted(@JsonFormat(pattern = "yyyy-MM-dd'T'HH:mm:ss.SSSSSS") Date time) {}

  /** Each argument sets one of these. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class Choice {
    Payment payment;
    Flat flat;
    Map<Long, Integer> longs;
    Map<Byte, Integer> bytes;
    Map<Float, Integer> floats;
    SortedMap<BigDecimal, Integer> decimals;
    Map<UUID, Integer> ids;
    Map<Date, Integer> dates;
    Date date;
    Formatted formatted;
    Time time;
    Timestamp timestamp;
    Calendar calendar;
    TimeZone zone;
    Locale locale;
    Instant instant;
    Duration duration;
    LocalTime localTime;
    Path path;
    JsonNode tree;
  }

  public static final class Echo extends DurableObject {
    static Object next;

    public Choice echo(Choice v) {
      return v;
    }

    public Object give() {
      return next;
    }
  }

  private final TestObject echo = TestObject.of(Echo.class);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      longs     | {'7':1,'8':2}
      bytes     | {'-128':1}
      floats    | {'0.1':1,'NaN':2}
      date      | '2027-01-01T00:00:00.123Z'
      formatted | {'time':'2027-01-01T00:00:00.000123'}
      timestamp | '2027-01-01T00:00:00.123456789Z'
      timestamp | '1500-01-01T00:00:00.123456789Z'
      calendar  | '2027-01-01T10:00:00+09:00[Asia/Tokyo]'
      calendar  | '2027-01-01T10:00:00+09:00'
      zone      | 'GMT'
      locale    | 'zh-Hant-TW'
      path      | 'a/b'
      tree      | -0.0
      tree      | {'a':[-0.0,0.0,-0.10]}
      """)
  void argument_comesBackInTheResult(String member, String json) {
    String choice = "{'" + member + "':" + json + "}";
    assertThat(echo.call("echo", "{'v':" + choice + "}")).isEqualTo(choice);
  }

  @Test
  void numberBeforeTheTypeMember_keepsItsDigits() {
    String card = "{'months':1,'fee':0.1,'amount':12345678901234567.89,'kind':'Card'}";
    assertThat(echo.call("echo", "{'v':{'payment':{'part':" + card + ",'kind':'Split'}}}"))
        .contains("12345678901234567.89");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      payment   | {'months':200,'fee':1,'amount':1,'kind':'Card'}
      payment   | {'months':1,'fee':1e999,'amount':1,'kind':'Card'}
      payment   | {'part':{'months':200,'fee':1,'amount':1,'kind':'Card'},'kind':'Split'}
      flat      | {'width':200}
      longs     | {'7':1,'07':2}
      bytes     | {'200':1}
      floats    | {'1e39':1}
      floats    | {'16777217':1}
      decimals  | {'1.0':1,'1':2}
      ids       | {'1-1-1-1-1111111111111111':1}
      dates     | {'2027-01-01T00:00:00.1234Z':1}
      date      | '2027-01-01T00:00:00.123456Z'
      date      | '2027-02-31T00:00:00Z'
      date      | '-0043-02-29T00:00:00.000Z'
      time      | '25:61:00'
      zone      | 'Europe/Berln'
      locale    | 'en-US-!!'
      instant   | 1.1234567891
      instant   | '2016-12-31T23:59:60Z'
      duration  | 1e30
      localTime | [1,2,3.5]
      localTime | '2027-01-01T10:00'
      """)
  void argumentThatWouldChange_isRefused(String member, String json) {
    assertThat(echo.run("echo", "{'v':{'" + member + "':" + json + "}}"))
        .isInstanceOf(Outcome.BadArguments.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "+0000-02-29T00:00:00.000Z",
        "-0043-03-15T12:00:00.001Z",
        "-20000-10-31T00:00:00.000Z"
      })
  @SuppressWarnings("JavaUtilDate")
  void dateIsFromBeforeYearOne_itIsReadAsOlderVersionsWroteIt(String text) {
    String json = '"' + text + '"';
    var date = (Date) WholeReading.read(json, Date.class, false);
    var time = (Timestamp) WholeReading.read(json, Timestamp.class, false);

    assertThat(JsonMapping.VALUES.writeValueAsString(date)).isEqualTo(json);
    assertThat(time.getTime()).isEqualTo(date.getTime());
  }

  @Test
  void resultWhoseTextWouldMeanSomethingElse_failsTheTurn() {
    for (Object value :
        new Object[] {Pattern.compile("a", Pattern.CASE_INSENSITIVE), new SimpleTimeZone(5, "X")}) {
      Echo.next = value;
      assertThat(echo.run("give")).asString().contains("cannot be sent as JSON");
    }
  }
}
