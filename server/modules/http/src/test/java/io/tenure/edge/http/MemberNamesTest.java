package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.spi.JsonMapping;
import java.io.ByteArrayInputStream;
import java.io.StringReader;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamFactory;

/** No parser of a client's JSON keeps the names that it has seen. */
class MemberNamesTest {
  private static final String JSON = "{\"a name that a client chose\":0}";

  static List<TokenStreamFactory> factories() {
    return List.of(
        CallFrame.JSON,
        Responses.JSON.tokenStreamFactory(),
        JsonMapping.ARGUMENTS.tokenStreamFactory(),
        JsonMapping.SENT_ARGUMENTS.tokenStreamFactory(),
        JsonMapping.VALUES.tokenStreamFactory(),
        JsonMapping.VALUES.rebuild().build().tokenStreamFactory());
  }

  @ParameterizedTest
  @MethodSource("factories")
  void aNameIsReadTwice_theFirstCopyWasNotKept(TokenStreamFactory factory) {
    ObjectReadContext context = ObjectReadContext.empty();
    byte[] bytes = JSON.getBytes(UTF_8);
    List<Supplier<JsonParser>> ways =
        List.of(
            () -> factory.createParser(context, bytes),
            () -> factory.createParser(context, JSON),
            () -> factory.createParser(context, new StringReader(JSON)),
            () -> factory.createParser(context, new ByteArrayInputStream(bytes)));

    for (Supplier<JsonParser> way : ways) {
      String first = nameIn(way.get());
      assertThat(nameIn(way.get())).isEqualTo(first).isNotSameAs(first);
    }
  }

  @ParameterizedTest
  @MethodSource("factories")
  void bytesAreNotUtf8_theyAreStillRefused(TokenStreamFactory factory) {
    byte[] bytes = {'{', '"', (byte) 0xff, '"', ':', '0', '}'};

    assertThatThrownBy(() -> nameIn(factory.createParser(ObjectReadContext.empty(), bytes)))
        .hasMessageContaining("UTF-8");
  }

  @ParameterizedTest
  @MethodSource("factories")
  void aNameComesTwiceInOneText_noTableWasConsulted(TokenStreamFactory factory) {
    byte[] bytes = "{\"a rather long name\":{\"a rather long name\":0}}".getBytes(UTF_8);

    try (JsonParser parser = factory.createParser(ObjectReadContext.empty(), bytes)) {
      parser.nextToken();
      String first = parser.nextName();
      parser.nextToken();
      assertThat(parser.nextName()).isEqualTo(first).isNotSameAs(first);
    }
  }

  private static String nameIn(JsonParser parser) {
    try (parser) {
      parser.nextToken();
      return parser.nextName();
    }
  }
}
