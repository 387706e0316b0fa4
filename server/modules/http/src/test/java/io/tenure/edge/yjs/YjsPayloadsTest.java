package io.tenure.edge.yjs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class YjsPayloadsTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "{", "null", "{}", "\"%\"", "{\"update\":\"AAA=\"}"})
  void aHostSendsSomethingMalformed_nothingIsReadAndNothingThrows(String json) {
    assertThat(YjsPayloads.page(ByteString.copyFromUtf8(json))).isEmpty();
    assertThat(YjsPayloads.update(ByteString.copyFromUtf8(json))).isEmpty();
  }
}
