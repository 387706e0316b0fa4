package io.tenure.edge.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RequestHeadersTest {
  private static final List<String> NAMES =
      List.of(
          "Host",
          "host",
          "HOST",
          "a",
          "A",
          "b",
          "Content-Length",
          "content-length",
          "x-1",
          "x-2",
          "a^",
          "a~",
          "",
          "a b",
          "Content\rLength",
          "\u00e9");
  private static final List<String> VALUES =
      List.of("", "1", "70000", "close", "Keep-Alive, Close", " a", "a\nb", "a\tb", "\u00e9");

  private final Random random = new Random(1);

  @Test
  void headersAreChangedAtRandom_theyAnswerAndRefuseAsNettysOwnDo() {
    for (int round = 0; round < 200; round++) {
      HttpHeaders ours = new RequestHeaders();
      HttpHeaders nettys = new DefaultHttpHeaders();
      for (int step = 0; step < 30; step++) {
        Consumer<HttpHeaders> change = anyChange();
        assertThat(catchThrowable(() -> change.accept(ours)) == null)
            .isEqualTo(catchThrowable(() -> change.accept(nettys)) == null);
        assertThat(describe(ours)).isEqualTo(describe(nettys));
      }
    }
  }

  private Consumer<HttpHeaders> anyChange() {
    String text = NAMES.get(random.nextInt(NAMES.size()));
    CharSequence name = random.nextBoolean() ? text : new AsciiString(text);
    String value = VALUES.get(random.nextInt(VALUES.size()));
    return switch (random.nextInt(6)) {
      case 0 -> headers -> headers.remove(name);
      case 1 -> headers -> headers.setInt(name, value.length());
      default -> headers -> headers.add(name, value);
    };
  }

  private static String describe(HttpHeaders headers) {
    var all = new StringBuilder(headers.size() + " " + headers.entries());
    for (String name : NAMES) {
      all.append(headers.get(name)).append(headers.getAll(new AsciiString(name)));
      all.append(headers.contains(name)).append(headers.getInt(name));
      all.append(headers.containsValue(name, "close", true));
      all.append(headers.contains(name, "1", false));
    }
    return all.toString();
  }
}
