package io.tenure.edge.yjs;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class YjsTargetTest {
  @ParameterizedTest
  @ValueSource(strings = {"user%5Bid%5D=1", "it's=1&b=2", "(a)*!=1", "%C3%A9="})
  void parameterHasAnyNameThatTheClientWrites_itIsNoPartOfTheRoom(String query) {
    assertThat(YjsTarget.of("notes?" + query)).isEqualTo(new YjsTarget("notes", query));
  }
}
