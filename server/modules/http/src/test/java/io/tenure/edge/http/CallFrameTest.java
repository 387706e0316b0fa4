package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallFrameTest {
  @Test
  void aCallThatBeginsInTheUsualWay_givesItsIdUnparsed() {
    assertThat(leadingId("{'t':'call','id':120,'method':'add'}")).isEqualTo(CallId.of(120));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{'t':'call','id':",
        "{'t':'call','id':,",
        "{'t':'call','id':12",
        "{'t':'call','id':1.5,'method':'add'}",
        "{'t':'call','id':007,'method':'add'}",
        "{'t':'call','id':'x','method':'add'}",
        "{'t':'call','id':123456789012345678901234,'method':'add'}",
        "{'t':'presence','id':1,'data':1}"
      })
  void anyOtherFrame_isLeftToTheParser(String frame) {
    assertThat(leadingId(frame)).isNull();
  }

  private static CallId leadingId(String frame) {
    return CallFrame.leadingId(Unpooled.copiedBuffer(frame.replace('\'', '"'), UTF_8));
  }
}
