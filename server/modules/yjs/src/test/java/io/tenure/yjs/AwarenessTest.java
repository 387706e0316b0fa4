package io.tenure.yjs;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AwarenessTest {
  @ParameterizedTest
  @CsvSource({"9007199254740991, true", "1000000000000000, true", "9007199254740992, false"})
  void aClientsIdHasUpTo53Bits_itIsShown(long client, boolean isShown) {
    var presence = copyFromUtf8("[" + client + ",5,{}]");

    assertThat(new Awareness().show(Map.of("a", presence)).stream())
        .hasSize(isShown ? 1 : 0)
        .allMatch(new Encoder().number(1).number(client).number(5).string("{}").finish()::equals);
  }

  @ParameterizedTest
  @CsvSource({"a, b", "b, a"})
  void clientLeavesTwoSocketsInQuickSuccession_itsDepartureHasItsLatestClock(
      String earlier, String later) {
    var awareness = new Awareness();
    var _ = awareness.show(Map.of(earlier, copyFromUtf8("[9,5,{}]")));
    var _ = awareness.show(Map.of(later, copyFromUtf8("[9,7,{}]")));
    var _ = awareness.show(Map.of());

    assertThat(awareness.dropMissing())
        .contains(new Encoder().number(1).number(9).number(7).string("null").finish());
  }
}
