package io.tenure.runtime.binding;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Json;
import io.tenure.api.spi.JsonMapping;
import io.tenure.api.spi.ReusedParser;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;

/**
 * An argument of type {@link Json} may be taken as it stands, but only if a copy would equal it.
 */
class CompactJsonTest {
  private static final List<String> SCALARS =
      List.of("0", "-0", "1.50", "1E+400", "-12e-3", "true", "false", "null", "01", "nul", "");
  private static final List<String> LETTERS =
      List.of(
          "a", " ", "/", "é", "語", "😀", "\u007f", "\u2028", "\t", "{", "]", "\\\\", "\\\"", "\\n",
          "\\b", "\\f", "\\r", "\\t", "\\/", "\\u0041", "\\u001f", "\\ud800", "\\x");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void textThatIsTakenAsItStands_isItsOwnCopy_andOtherTextIsLeftUnread() {
    int taken = 0;
    int left = 0;
    for (int i = 0; i < 50_000; i++) {
      String text = container(3);
      byte[] bytes = text.getBytes(UTF_8);
      String expected = copyOf(bytes);
      ReusedParser in = ReusedParser.of(bytes, 0, bytes.length);
      String actual;
      try {
        in.nextToken();
        actual = in.takeCompactContainer();
        taken += actual == null ? 0 : 1;
        left += actual == null ? 1 : 0;
        actual =
            actual != null ? actual : JsonMapping.ARGUMENTS.readValue(in, Json.class).toString();
        assertThat(in.nextToken()).isNull();
      } catch (JacksonException _) {
        actual = null;
      } finally {
        in.release();
      }
      assertThat(actual).as(text).isEqualTo(expected);
    }
    assertThat(List.of(taken, left)).allMatch(count -> count > 5000);
  }

  private static String copyOf(byte[] json) {
    try {
      return JsonMapping.ARGUMENTS.readValue(json, Json.class).toString();
    } catch (JacksonException _) {
      return null;
    }
  }

  private String container(int depth) {
    boolean isObject = random.nextBoolean();
    return IntStream.range(0, random.nextInt(3))
        .mapToObj(_ -> (isObject ? string() + ":" : "") + space() + value(depth))
        .collect(Collectors.joining(",", isObject ? "{" : "[", space() + (isObject ? "}" : "]")));
  }

  private String value(int depth) {
    return switch (random.nextInt(depth == 0 ? 2 : 3)) {
      case 0 -> SCALARS.get(random.nextInt(SCALARS.size()));
      case 1 -> string();
      default -> container(depth - 1);
    };
  }

  private String string() {
    return IntStream.range(0, random.nextInt(3))
        .mapToObj(_ -> LETTERS.get(random.nextInt(LETTERS.size())))
        .collect(Collectors.joining("", "\"", "\""));
  }

  private String space() {
    return random.nextInt(30) == 0 ? List.of(" ", "\t", "\n").get(random.nextInt(3)) : "";
  }
}
