package io.tenure.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.YearMonth;
import java.time.ZonedDateTime;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request as people type it, or as their tools send it, is read or is refused with its cause. */
@SuppressWarnings("JavaUtilDate")
class ArgumentsAsTypedTest {
  public static final class Diary extends DurableObject {
    public String say(String text) {
      return text;
    }

    public long instant(Instant at) {
      return at.getEpochSecond();
    }

    public long date(Date at) {
      return at.getTime();
    }

    public void offset(OffsetDateTime at) {}

    public void zoned(ZonedDateTime at) {}

    public void calendar(Calendar at) {}

    public void timestamp(Timestamp at) {}

    public void sqlDate(java.sql.Date at) {}

    public void day(LocalDate at) {}

    public void local(LocalDateTime at) {}

    public void month(YearMonth at) {}

    public void keys(Map<Instant, Date> at) {}

    public void dateKeys(Map<Date, String> at) {}
  }

  private final TestObject diary = TestObject.of(Diary.class);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "instant",
        "date",
        "offset",
        "zoned",
        "calendar",
        "timestamp",
        "sqlDate",
        "day",
        "local",
        "month"
      })
  void textOfDigits_isNotTakenForACountSince1970(String method) {
    for (String text :
        List.of("20270108", " 20270108", "2027", "202701", "202701081230", "20270108123000")) {
      String arguments = "{'at':'" + text + "'}";
      assertThat(diary.run(method, arguments))
          .as(text)
          .asString()
          .contains("argument 'at' must be");
      assertThat(diary.query(method, arguments))
          .as(text)
          .asString()
          .contains("argument 'at' must be");
    }
    assertThat(diary.run(method, "{'at':'8.1'}")).asString().contains("argument 'at' must be");
  }

  @Test
  void suchTextInAKeyAnElementOrAJson_isRefusedToo() {
    assertThat(diary.run("keys", "{'at':{'20270108':null}}")).asString().contains("must be");
    assertThat(diary.run("dateKeys", "{'at':{'20270108':null}}")).asString().contains("must be");
    assertThat(diary.run("keys", "{'at':{'2027-01-08T00:00:00Z':'20270108'}}"))
        .asString()
        .contains("must be");
    assertThatThrownBy(() -> Json.of("20270108").as(Instant.class))
        .hasMessageContaining("ISO 8601");
  }

  @Test
  void number_isACountSince1970_butNoDay() {
    for (String method : List.of("instant", "date")) {
      assertThat(diary.call(method, "{'at':1799395200}")).isEqualTo("1799395200");
      assertThat(diary.query(method, "{'at':'1799395200'}"))
          .isEqualTo(TestObject.returned("1799395200"));
    }
    assertThat(diary.run("day", "{'at':20270108}")).asString().contains("argument 'at' must be");
  }

  @Test
  void bodyHasAByteOrderMarkAndWindowsLineEnds_itIsRead() {
    assertThat(diary.call("say", "\ufeff{\r\n\t'text':\t'\ufeffé'\r\n}\r\n"))
        .isEqualTo("'\ufeffé'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {"text":"é"}            | UTF-16         | UTF-16
      {"text":"e"}            | x-UTF-16LE-BOM | UTF-16
      {"text":"e"}            | UTF-16LE       | UTF-16
      {"text":"e"}            | UTF-16BE       | UTF-16
      {"text":"e"}            | UTF-32         | UTF-32
      {"text":"é"}            | windows-1252   | not UTF-8
      text=hello&more=1       | UTF-8          | URL-encoded form
      %7B%22text%22%3A1%7D=   | UTF-8          | URL-encoded form
      --x Content-Disposition | UTF-8          | multipart form
      '{text:hello}'          | UTF-8          | without quotes around it
      "{}"                    | UTF-8          | without quotes around it
      """)
  void bodyIsSomethingElse_theRefusalSaysWhat(String body, String charset, String cause) {
    assertThat(say(body.getBytes(Charset.forName(charset)))).contains(cause);
  }

  @Test
  void bodyIsCompressed_theRefusalSaysSo() throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(bytes)) {
      gzip.write("{}".getBytes(UTF_8));
    }
    assertThat(say(bytes.toByteArray())).contains("compressed");
  }

  private String say(byte[] body) {
    return diary.run("say", new Arguments(ByteString.copyFrom(body), false)).toString();
  }
}
