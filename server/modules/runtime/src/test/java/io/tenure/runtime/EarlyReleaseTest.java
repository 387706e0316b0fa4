package io.tenure.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.runtime.values.Description;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** State that version 0476bc1 wrote, when every value was JSON. */
class EarlyReleaseTest {
  private static TestObject objectWith(UnaryOperator<String> change) throws IOException {
    var object = TestObject.of(EarlyRelease.class);
    try (InputStream in = EarlyReleaseTest.class.getResourceAsStream("state-of-0476bc1.txt")) {
      for (String line : change.apply(new String(in.readAllBytes(), UTF_8)).lines().toList()) {
        String[] entry = line.split(" ", 2);
        object.state.put(
            ByteString.fromHex(entry[0]),
            entry[1].startsWith("0x")
                ? ByteString.fromHex(entry[1].substring(2))
                : ByteString.copyFromUtf8(entry[1]));
      }
    }
    return object;
  }

  @Test
  void oldState_isReadAsWritten_beforeAndAfterItIsRewritten() throws IOException {
    TestObject object = objectWith(UnaryOperator.identity());
    for (int round = 0; round < 2; round++) {
      object.call("read");
      assertThat(Description.of(EarlyRelease.seen))
          .isEqualTo(Description.of(EarlyRelease.written()));
      object.call("rewrite");
    }
  }

  @Test
  void oldValueWithoutAMember_readsItAsZero() throws IOException {
    objectWith(text -> text.replace("\"weight\":0.1,", "")).call("read");
    assertThat(((EarlyRelease.Order) EarlyRelease.seen.get(3)).weight()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "cents":              | "euros":      | Order.euros
      -9223372036854775808  | 9.99          | Order.cents
      -9223372036854775808  | "5"           | Order.cents
      -9223372036854775808  | null          | Order.cents
      "weight":0.1          | "weight":0.123456789012 | Order.weight
      "GOLD"                | "SILVER"      | Order.tier
      "GOLD"                | 1             | Order.tier
      "balance"             | "credit"      | Account.credit
      """)
  void oldValueOfAnotherShape_isRefused(String now, String then, String member) throws IOException {
    assertThat(objectWith(text -> text.replace(now, then)).run("read"))
        .isInstanceOf(Outcome.Failed.class)
        .asString()
        .contains("needs a migration", member);
  }
}
