package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonMerge;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.google.protobuf.ByteString;
import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.Undelivered;
import io.tenure.api.spi.JsonMapping;
import io.tenure.runtime.values.SentValues;
import io.tenure.runtime.values.UnfitValue;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.Month;
import java.util.Date;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One variant is not taken for another, and one text is not taken for another. */
class UnconvertedArgumentsTest {
  sealed interface Entry {}

  @JsonTypeName("in")
  record Deposit(long amount) implements Entry {}

  record Withdrawal(long amount) implements Entry {}

  record Batch(List<Deposit> deposits) implements Entry {}

  record Note(Json text, int number, Object any) implements Entry {}

  static final class Fee implements Entry {
    long amount;
  }

  public static final class Bill {
    @JsonMerge Fee fee = new Fee();
  }

  enum Size {
    @JsonAlias({"", " s"})
    SMALL
  }

  enum Colour {
    RED,
    @JsonEnumDefaultValue
    OTHER
  }

  enum Grade {
    A,
    @JsonProperty(" B")
    B
  }

  /** Each argument sets one of these. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class Choice {
    Entry entry;
    Deposit deposit;
    List<Deposit> deposits;
    Grade grade;
    EnumSet<Grade> grades;
    UUID id;
    URI uri;
    StringBuilder text;
    Path path;
    Locale locale;
    TimeZone zone;
    Long number;
    Boolean flag;
    Bill bill;
    Month month;
    Size size;
    Instant instant;
    Duration duration;
    Date date;

    @JsonFormat(with = JsonFormat.Feature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE)
    Colour colour;
  }

  public static final class Echo extends DurableObject {
    public Choice echo(Choice v) {
      return v;
    }
  }

  private static final String WITHDRAWAL = "{\"@type\":\"Withdrawal\",\"amount\":5}";

  private final TestObject echo = TestObject.of(Echo.class);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'deposit':{'@type':'Withdrawal','amount':5}",
        "'deposit':{'amount':5,'@type':'Withdrawal'}",
        "'deposit':{'@type':'Nothing','amount':5}",
        "'deposit':{'@type':7,'amount':5}",
        "'deposits':[{'@type':'Withdrawal','amount':5}]",
        "'entry':{'@type':'Batch','deposits':[{'@type':'Withdrawal','amount':5}]}",
        "'bill':{'fee':{'@type':'Withdrawal','amount':5}}",
        "'month':' MAY'",
        "'colour':' RED'",
        "'size':'SMALL '",
        "'grade':''",
        "'grade':' A'",
        "'grades':['A ']",
        "'id':''",
        "'id':' '",
        "'uri':5",
        "'uri':' a'",
        "'text':5",
        "'text':true",
        "'path':'a '",
        "'zone':true",
        "'number':' '",
        "'flag':' '"
      })
  void argumentWouldBeConverted_itIsRefused(String member) {
    assertThat(echo.run("echo", "{'v':{" + member + "}}")).isInstanceOf(Outcome.BadArguments.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'deposit':{'@type':'Deposit','amount':5}",
        "'entry':{'@type':'Batch','deposits':[{'@type':'Deposit','amount':5}]}",
        "'entry':{'@type':'Note','text':[-0,1.50,1e2],'number':0,'any':1}",
        "'bill':{'fee':{'@type':'Fee','amount':5}}",
        "'grade':' B'",
        "'uri':''",
        "'text':' a '",
        "'locale':''"
      })
  void argumentFits_itComesBack(String member) {
    assertThat(echo.call("echo", "{'v':{" + member + "}}")).isEqualTo("{" + member + "}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'size':''                           | 'size':'SMALL'
          'size':' s'                         | 'size':'SMALL'
          'colour':''                         | 'colour':'OTHER'
          'deposit':{'@type':'in','amount':5} | 'deposit':{'@type':'Deposit','amount':5}
          'month':'MAY'                       | 'month':5
          'month':5                           | 'month':5
          'instant':1.5                       | 'instant':'1970-01-01T00:00:01.500Z'
          'duration':90                       | 'duration':'PT1M30S'
          'date':1500                         | 'date':'1970-01-01T00:00:01.500Z'
          'entry':{'@type':'Note','text':1,'number':-0,'any':-0} | 'entry':{'@type':'Note','text':1,'number':0,'any':0}
          """)
  void argumentHasAnotherAllowedSpelling_itIsRead(String member, String written) {
    assertThat(echo.call("echo", "{'v':{" + member + "}}")).isEqualTo("{" + written + "}");
  }

  @Test
  void variantWasRenamedWhileAMessageWaited_theUndeliveredArgumentIsRead() {
    Json entry = Json.parse("{\"@type\":\"Credit\",\"amount\":5}");
    var message = new Undelivered("purse", "x", "receive", Map.of("entry", entry), null);

    assertThat(message.argument("entry", Deposit.class)).isEqualTo(new Deposit(5));
  }

  @Test
  void oneVariantIsDeclared_itsNameMayBeAbsent() {
    assertThat(echo.call("echo", "{'v':{'deposit':{'amount':5}}}")).contains("'amount':5");
  }

  @Test
  void jsonNamesAnotherVariant_noReaderTakesIt() {
    assertThatIllegalArgumentException().isThrownBy(() -> Json.parse(WITHDRAWAL).as(Deposit.class));
    assertThatThrownBy(() -> JsonMapping.SENT_ARGUMENTS.readValue(WITHDRAWAL, Deposit.class))
        .hasMessageContaining("must be Deposit");
    assertThatThrownBy(() -> SentValues.read(ByteString.copyFromUtf8(WITHDRAWAL), Deposit.class))
        .isInstanceOf(UnfitValue.class);
  }

  @Test
  void jsonWasSavedBeforeARenamingOrByALaxerRelease_itIsStillRead() {
    String saved = "{\"deposit\":{\"@type\":\"Credit\",\"amount\":5},\"grade\":\" A\"}";

    for (Choice read :
        List.of(
            JsonMapping.SENT_ARGUMENTS.readValue(saved, Choice.class),
            (Choice) SentValues.read(ByteString.copyFromUtf8(saved), Choice.class))) {
      assertThat(read.deposit).isEqualTo(new Deposit(5));
      assertThat(read.grade).isEqualTo(Grade.A);
    }
  }
}
