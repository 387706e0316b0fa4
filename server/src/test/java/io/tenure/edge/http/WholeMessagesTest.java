package io.tenure.edge.http;

import static io.tenure.edge.http.RawClient.bytes;
import static io.tenure.edge.http.RawClient.frame;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Whatever needs a limit, a refusal or more bytes must be left to the pipeline. */
class WholeMessagesTest {
  private static final String POST = "POST /a HTTP/1.1\r\n";
  private static final String REQUEST = POST + "Authorization: x\r\nContent-Length: 2\r\n\r\n{}";
  private static final String MASK = "\0\0\0\0";

  @Test
  void anythingButOneSoundRequest_isDeclinedAndLeavesNothingForTheNextClient() {
    List<String> others = everyStartOf(REQUEST);
    others.addAll(
        List.of(
            REQUEST + "G",
            REQUEST + REQUEST,
            POST + "\r\nX",
            POST + "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
            POST + "Expect: 100-continue\r\nContent-Length: 2\r\n\r\n{}",
            POST + "Content-Length: 2\r\nContent-Length: 0\r\n\r\n{}",
            POST + "A: b\r\n c\r\n\r\n",
            POST + "A: b\r\n".repeat(HttpServer.MAX_HEADERS + 1) + "\r\n",
            "nonsense\r\n\r\n"));

    for (String other : others) {
      assertThat(WholeRequests.parse(null, bufferOf(other))).as(other).isNull();
      FullHttpRequest next = WholeRequests.parse(null, bufferOf("GET /b HTTP/1.1\r\n\r\n"));
      assertThat(next.uri()).isEqualTo("/b");
      assertThat(next.headers().names()).containsExactly("content-length");
    }
  }

  @Test
  void aRequestIsReleased_nothingRefersToTheBuffer() {
    ByteBuf read = bufferOf(REQUEST);
    FullHttpRequest request = WholeRequests.parse(null, read);
    assertThat(request.content().toString(ISO_8859_1)).isEqualTo("{}");

    request.release();

    assertThat(read.refCnt()).isOne();
  }

  @Test
  void aFrameIsFollowedByHalfOfAnother_theRestIsLeftAsItCame() {
    String half = bytes(0x81, 0x85, 1, 2, 3, 4) + "ab";
    ByteBuf read = bufferOf(frame(0x81, "{}") + half);

    WebSocketFrame first = WholeFrames.parse(read);
    assertThat(first.content().toString(ISO_8859_1)).isEqualTo("{}");
    WholeFrames.release(first);

    assertThat((Object) WholeFrames.parse(read)).isNull();
    assertThat(read.toString(ISO_8859_1)).isEqualTo(half);
  }

  @Test
  void anythingButOneMessageInOneSoundFrame_isDeclined() {
    List<String> others = everyStartOf(frame(0x81, "x".repeat(200)));
    for (int firstByte = 0; firstByte < 256; firstByte++) {
      if (firstByte != 0x81 && firstByte != 0x82) {
        others.add(frame(firstByte, "{}"));
      }
    }
    others.add(bytes(0x81, 4) + "none");
    others.add(bytes(0x81, 0xfe, 0, 2) + MASK + "{}");
    others.add(bytes(0x81, 0xff) + MASK + "x".repeat(127));

    for (String other : others) {
      ByteBuf read = bufferOf(other);
      assertThat((Object) WholeFrames.parse(read)).isNull();
      assertThat(read.toString(ISO_8859_1)).isEqualTo(other);
    }
  }

  private static List<String> everyStartOf(String whole) {
    List<String> starts = new ArrayList<>();
    for (int length = 1; length < whole.length(); length++) {
      starts.add(whole.substring(0, length));
    }
    return starts;
  }

  private static ByteBuf bufferOf(String bytes) {
    return Unpooled.wrappedBuffer(bytes.getBytes(ISO_8859_1));
  }
}
