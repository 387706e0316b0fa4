package io.tenure.bench.flood;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;

/**
 * Nearly all of a flood's frames are the same refusal. One that differs from the last in nothing
 * but its id is not parsed again, or the generator could not keep up.
 */
final class FrameReader {
  private static final String START = "{\"t\":\"error\",\"id\":";

  private Answer refusal;
  private String afterId;

  Answer read(ByteBuf frame) {
    String text = frame.toString(ISO_8859_1);
    int idEnd = text.startsWith(START) ? text.indexOf(',', START.length()) : -1;
    if (idEnd > 0
        && refusal != null
        && text.length() - idEnd == afterId.length()
        && text.endsWith(afterId)) {
      return refusal.withId(Integer.parseInt(text, START.length(), idEnd, 10));
    }
    Answer answer = Answer.ofFrame(frame);
    if (idEnd > 0 && answer.isRefusal()) {
      refusal = answer;
      afterId = text.substring(idEnd);
    }
    return answer;
  }
}
