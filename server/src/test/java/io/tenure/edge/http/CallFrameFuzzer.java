package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tenure.fuzz.Piece;
import io.tenure.fuzz.StrictJson;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/**
 * {@link CallFrame} cuts arguments out by offsets. It must agree with a parser that builds trees.
 */
public final class CallFrameFuzzer {
  private CallFrameFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    byte[] text = Piece.expanded(input);
    Optional<JsonNode> tree = StrictJson.parse(text);
    var frame = new CallFrame();
    try {
      // The frame lies amid other bytes, and they are overwritten once it has been read.
      ByteBuf buffer = Unpooled.buffer().writeByte('[').writeBytes(text).writeByte('}');
      frame.read(buffer.slice(1, text.length));
      buffer.setZero(0, buffer.capacity());
    } catch (Refusal refusal) {
      StrictJson.require(frame.id.json().getBytes(UTF_8));
      // Jackson's parser of bytes refuses a lone surrogate in a member's name, as the host's does.
      if (tree.isPresent() && !refusal.getMessage().matches("(?s).*(surrogate|Name length).*")) {
        assertThat(refusal.getMessage()).doesNotContain("malformed");
      }
      return;
    }
    JsonNode call = tree.orElseThrow(() -> new AssertionError("took a frame that is not JSON"));
    if (frame.isPing()) {
      assertThat(call.required("t").stringValue()).isEqualTo("ping");
      return;
    }
    if (frame.asksForChanges()) {
      assertThat(call.required("t").stringValue()).isEqualTo("changes");
      return;
    }
    if (frame.isAuth()) {
      assertThat(call.required("t").stringValue()).isEqualTo("auth");
      assertThat(frame.newToken).isEqualTo(call.path("token").stringValueOpt().orElse(null));
      return;
    }
    if (frame.presence != null) {
      assertThat(call.required("t").stringValue()).isEqualTo("presence");
      assertThat((Object) StrictJson.require(frame.presence.toByteArray()))
          .isEqualTo(call.get("data"));
      return;
    }
    assertThat(call.required("t").stringValue()).isEqualTo("call");
    assertThat(frame.method).isEqualTo(call.required("method").stringValue());
    assertThat(frame.key).isEqualTo(call.hasNonNull("key") ? call.get("key").stringValue() : "");
    assertThat((Object) StrictJson.require(frame.id.json().getBytes(UTF_8)))
        .isEqualTo(call.get("id"));
    if (call.hasNonNull("args")) {
      assertThat((Object) StrictJson.require(frame.arguments.toByteArray()))
          .isEqualTo(call.get("args"));
    } else {
      assertThat(frame.arguments.toStringUtf8()).isEmpty();
    }
  }
}
