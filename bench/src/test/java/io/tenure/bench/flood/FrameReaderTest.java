package io.tenure.bench.flood;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class FrameReaderTest {
  private final FrameReader frames = new FrameReader();

  @Test
  void theSameRefusalAgain_hasItsOwnId() {
    read(9, "no");

    assertThat(read(10, "no")).matches(Answer::isRefusal).matches(answer -> answer.id == 10);
  }

  @Test
  void anErrorThatDiffersInMoreThanItsId_isNotTakenForTheRefusal() {
    read(9, "no");

    assertThat(read(10, "unknown")).matches(Answer::mayBeApplied);
  }

  private Answer read(int id, String applied) {
    String frame =
        "{'t':'error','id':%d,'error':{'code':'overloaded','retryable':true,'applied':'%s'}}"
            .formatted(id, applied);
    return frames.read(Unpooled.copiedBuffer(frame.replace('\'', '"'), UTF_8));
  }
}
